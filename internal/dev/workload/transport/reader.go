package transport

import (
	"bufio"
	"io"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const readBufferSize = 32 << 10

// reader passes the frames of one connection to its streams. It never waits for a caller or for a write.
type reader struct {
	conn     *Conn
	framer   *http2.Framer
	decoder  *hpack.Decoder
	setReady func()
	// consumedBytes have been received since the last update of the connection's window.
	consumedBytes uint32
	// headers describes the header block in progress.
	headers headers
}

type headers struct {
	isTrailer     bool
	code, message string
}

func newReader(conn *Conn) *reader {
	r := &reader{conn: conn, setReady: sync.OnceFunc(func() { close(conn.ready) })}
	r.framer = http2.NewFramer(nil, bufio.NewReaderSize(conn.socket, readBufferSize))
	r.framer.SetMaxReadFrameSize(maxFrameSize)
	r.framer.SetReuseFrames()
	r.decoder = hpack.NewDecoder(headerTableSize, func(field hpack.HeaderField) {
		switch field.Name {
		case "grpc-status":
			r.headers.code = field.Value
		case "grpc-message":
			r.headers.message = field.Value
		}
	})
	r.decoder.SetMaxStringLength(maxRetainedSize)
	return r
}

func (r *reader) readFrames() {
	for {
		frame, err := r.framer.ReadFrame()
		if err == nil {
			r.conn.mutex.Lock()
			err = r.handleFrame(frame, r.conn.streams[frame.Header().StreamID])
			r.conn.mutex.Unlock()
		}
		if err != nil {
			r.conn.closeWithError(err)
			return
		}
	}
}

// handleFrame gets a nil stream for a frame of the connection, or of a stream that has ended.
func (r *reader) handleFrame(frame http2.Frame, stream *Stream) error {
	c := r.conn
	switch frame := frame.(type) {
	case *http2.DataFrame:
		r.handleData(frame, stream)
	case *http2.HeadersFrame:
		r.headers = headers{isTrailer: frame.StreamEnded()}
		return r.handleHeaders(frame.HeaderBlockFragment(), frame.HeadersEnded(), stream)
	case *http2.ContinuationFrame:
		return r.handleHeaders(frame.HeaderBlockFragment(), frame.HeadersEnded(), stream)
	case *http2.RSTStreamFrame:
		if stream != nil {
			c.endStream(stream, convertReset(frame.ErrCode, stream))
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		} else if stream != nil {
			stream.sendWindow += int(frame.Increment)
		}
		c.changed.Broadcast()
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return r.handleSettings(frame)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = c.framer.WritePing(true, frame.Data)
			c.flushInBackground()
		}
	case *http2.GoAwayFrame:
		c.stopAccepting()
		for id, open := range c.streams {
			if id > frame.LastStreamID {
				c.endStream(open, ErrNotProcessed)
			}
		}
	}
	return nil
}

func (r *reader) handleData(frame *http2.DataFrame, stream *Stream) {
	c := r.conn
	if r.consumedBytes += frame.Length; r.consumedBytes >= windowUpdateSize {
		_ = c.framer.WriteWindowUpdate(0, r.consumedBytes)
		r.consumedBytes = 0
		c.flushInBackground()
	}
	if stream == nil {
		return
	}
	stream.input = append(stream.input, frame.Data()...)
	stream.receivedBytes += frame.Length
	if frame.StreamEnded() {
		c.resetStream(stream, status.Error(codes.Internal, "the response ended without trailers"))
	} else if !stream.isUnary || stream.receivedBytes >= windowUpdateSize {
		stream.wakeReceiver()
	}
}

// handleHeaders also decodes the blocks of ended streams, which change the decoder's table.
func (r *reader) handleHeaders(fragment []byte, isComplete bool, stream *Stream) error {
	if _, err := r.decoder.Write(fragment); err != nil || !isComplete {
		return err
	}
	if err := r.decoder.Close(); err != nil || stream == nil || !r.headers.isTrailer {
		return err
	}
	if stream.isRequestComplete {
		r.conn.endStream(stream, r.headers.convertStatus())
	} else {
		r.conn.resetStream(stream, r.headers.convertStatus())
	}
	return nil
}

func (r *reader) handleSettings(frame *http2.SettingsFrame) error {
	c := r.conn
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingMaxConcurrentStreams:
			c.maxStreamCount = setting.Val
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSizeLimit(setting.Val)
		case http2.SettingInitialWindowSize:
			for _, stream := range c.streams {
				stream.sendWindow += int(setting.Val) - c.streamSendWindow
			}
			c.streamSendWindow = int(setting.Val)
		}
		return setting.Valid()
	})
	_ = c.framer.WriteSettingsAck()
	c.flushInBackground()
	c.changed.Broadcast()
	r.setReady()
	return err
}

// convertStatus returns io.EOF for OK.
func (h headers) convertStatus() error {
	code, err := strconv.ParseUint(h.code, 10, 32)
	if err != nil {
		return status.Errorf(codes.Internal, "the response has grpc-status %q", h.code)
	}
	if codes.Code(code) == codes.OK {
		return io.EOF
	}
	if decoded, err := url.PathUnescape(h.message); err == nil {
		h.message = decoded
	}
	return status.Error(codes.Code(code), h.message)
}

func convertReset(code http2.ErrCode, stream *Stream) error {
	switch {
	case code == http2.ErrCodeRefusedStream:
		return ErrNotProcessed
	case code != http2.ErrCodeCancel:
		return status.Errorf(codes.Internal, "the server reset the stream with %v", code)
	case stream.isUnary && !time.Now().Before(stream.deadline):
		return errTimeout
	default:
		return status.Error(codes.Canceled, "the server canceled the stream")
	}
}
