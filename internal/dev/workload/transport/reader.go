package transport

import (
	"bytes"
	"io"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/cacheline"
)

const frameHeaderSize = 9

// reader is the netpoll.Handler that passes the frames of one connection to its streams. It never waits for a caller or for a write.
type reader struct {
	conn     *Conn
	decoder  *hpack.Decoder
	setReady func()
	// partial holds the start of a frame.
	partial []byte
	// consumedBytes have been received since the last update of the connection's window.
	consumedBytes uint32
	// headers describes the header block in progress.
	headers headers
}

type headers struct {
	isTrailer     bool
	code, message string
}

// frameParser parses one whole frame at a time, so it never waits.
type frameParser struct {
	frame  bytes.Reader
	framer *http2.Framer
}

var frameParsers = sync.Pool{New: func() any {
	p := new(frameParser)
	p.framer = http2.NewFramer(nil, &p.frame)
	p.framer.SetMaxReadFrameSize(maxFrameSize)
	p.framer.SetReuseFrames()
	p.framer.AllowIllegalReads = true // A CONTINUATION frame may reach another parser.
	return p
}}

func newReader(conn *Conn) *reader {
	r := &reader{conn: conn, setReady: sync.OnceFunc(func() { close(conn.ready) })}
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

func (r *reader) ConsumeInput(data []byte) (isOpen bool) {
	parser := frameParsers.Get().(*frameParser)
	defer frameParsers.Put(parser)
	c := r.conn
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if len(r.partial) > 0 {
		r.partial = append(r.partial, data...)
		data = r.partial
	}
	for len(data) >= frameHeaderSize && !c.isClosed {
		// The framer refuses a larger frame by its header.
		size := frameHeaderSize + min(int(data[0])<<16|int(data[1])<<8|int(data[2]), maxFrameSize)
		if size > len(data) {
			break
		}
		parser.frame.Reset(data[:size])
		frame, err := parser.framer.ReadFrame()
		if data = data[size:]; err == nil {
			err = r.handleFrame(frame, c.streams.Get(frame.Header().StreamID))
		}
		if err != nil {
			c.closeWithError(err)
		}
	}
	r.partial = append(r.partial[:0], data...)
	return !c.isClosed
}

func (r *reader) ExpectInput() { cacheline.PrefetchObject(r.conn) }

func (*reader) PauseInput(int) {}

func (r *reader) EndInput() { r.conn.lockAndClose(io.EOF) }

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
			_ = c.getWriter().WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		c.stopAccepting()
		for open := range c.streams.All {
			if open.id > frame.LastStreamID {
				c.endStream(open, ErrNotProcessed)
			}
		}
	}
	return nil
}

func (r *reader) handleData(frame *http2.DataFrame, stream *Stream) {
	c := r.conn
	if r.consumedBytes += frame.Length; r.consumedBytes >= windowUpdateSize {
		_ = c.getWriter().WriteWindowUpdate(0, r.consumedBytes)
		r.consumedBytes = 0
	}
	if stream == nil {
		return
	}
	if stream.receivedBytes += frame.Length; stream.handler != nil {
		stream.handleInput(frame.Data())
	} else if stream.input = append(stream.input, frame.Data()...); !stream.isUnary || stream.receivedBytes >= windowUpdateSize {
		stream.wakeReceiver()
	}
	if frame.StreamEnded() {
		c.resetStream(stream, status.Error(codes.Internal, "the response ended without trailers"))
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
			c.encoder.limitTable(setting.Val)
		case http2.SettingInitialWindowSize:
			for stream := range c.streams.All {
				stream.sendWindow += int(setting.Val) - c.streamSendWindow
			}
			c.streamSendWindow = int(setting.Val)
		}
		return setting.Valid()
	})
	_ = c.getWriter().WriteSettingsAck()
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
