package transport

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	// outputBatchBytes is the size of the output up to which messages are added to it.
	outputBatchBytes = 64 << 10
	// maxOutputBytes is the size of the output above which the connection is not read.
	maxOutputBytes = 4 * outputBatchBytes
)

var outputPool = sync.Pool{New: func() any { return new(make([]byte, 0, 4<<10)) }}

// writer is the sending side of a connection.
type writer struct {
	// output holds the frames for the next write. It is nil if there are none.
	output *[]byte
	// afterWrite holds the functions that run after output is written.
	afterWrite []func()
	// sendQueue holds, in round-robin order, the calls that have a backlog and a window.
	sendQueue                     []*Call
	sendWindow, initialSendWindow int64
	needsTableSizeUpdate          bool
	// goAwayStreamID is that of the last GOAWAY. HTTP/2 forbids a higher one in the next.
	hasSentGoAway  bool
	goAwayStreamID uint32
	// pacer is nil unless the connection holds a bulk slot or waits for one.
	pacer *pacer
	// bulkCredit is the number of bulk bytes that may still go to the output.
	bulkCredit int

	// isFlushing is held by the one goroutine that may write to the socket. That
	// arranges the next write, so whoever adds output meanwhile need not flush.
	isFlushing bool
	// queuedPriority is that of the connection's entry in the flushQueue, which reads it without mutex.
	queuedPriority atomic.Int32
	// joinedAt is the time of its last entry with priorityJoined. The flushQueue's mutex guards it.
	joinedAt time.Time
	// joinableBytes is the part of output that may wait for the join delay.
	joinableBytes int
	// hasUrgentOutput is set if output holds a response that must not be spaced.
	hasUrgentOutput bool
	// isReading is set while the reader handles input, after which it flushes.
	isReading    bool
	isHalfClosed bool
	// isSocketFull is set while a write waits for the client. It needs no mutex.
	isSocketFull atomic.Bool
	// dataFrameCount needs no mutex either, and may wrap.
	dataFrameCount atomic.Uint32
}

func (w *writer) getOutputLength() int {
	if w.output == nil {
		return 0
	}
	return len(*w.output)
}

// writeFrameHeader must be followed by length bytes.
func (w *writer) writeFrameHeader(frameType http2.FrameType, flags http2.Flags, streamID uint32, length int) {
	if w.output == nil {
		w.output = outputPool.Get().(*[]byte)
	}
	header := append(*w.output, byte(length>>16), byte(length>>8), byte(length), byte(frameType), byte(flags))
	*w.output = binary.BigEndian.AppendUint32(header, streamID)
}

func (w *writer) writeFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	w.writeFrameHeader(frameType, flags, streamID, len(payload))
	*w.output = append(*w.output, payload...)
}

func (w *writer) writeUint32Frame(frameType http2.FrameType, streamID, value uint32) {
	w.writeFrameHeader(frameType, 0, streamID, 4)
	*w.output = binary.BigEndian.AppendUint32(*w.output, value)
}

func (w *writer) writeWindowUpdate(streamID uint32, increment int) {
	w.writeUint32Frame(http2.FrameWindowUpdate, streamID, uint32(increment))
}

func (w *writer) writeSettings(settings ...http2.Setting) {
	var payload []byte
	for _, setting := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	w.writeFrame(http2.FrameSettings, 0, 0, payload)
}

func (w *writer) writeGoAway(lastStreamID uint32, code http2.ErrCode, reason string) {
	if !w.hasSentGoAway || lastStreamID < w.goAwayStreamID {
		w.hasSentGoAway, w.goAwayStreamID = true, lastStreamID
	}
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, w.goAwayStreamID), uint32(code))
	w.writeFrame(http2.FrameGoAway, 0, 0, append(payload, reason...))
}

func (c *connection) writeHeaderBlock(streamID uint32, flags http2.Flags, block []byte) {
	if c.needsTableSizeUpdate {
		c.needsTableSizeUpdate, block = false, slices.Concat([]byte{emptyTableUpdate}, block)
	}
	c.pings.addResponseBytes(len(block))
	frameType := http2.FrameHeaders
	for len(block) > maxFrameBytes {
		c.writeFrame(frameType, flags, streamID, block[:maxFrameBytes])
		frameType, flags, block = http2.FrameContinuation, 0, block[maxFrameBytes:]
	}
	c.writeFrame(frameType, flags|http2.FlagHeadersEndHeaders, streamID, block)
}

func (c *connection) writeResponseHeaders(call *Call) {
	if !call.hasSentHeaders {
		c.writeHeaderBlock(call.id, 0, call.getResponseHeaders())
		call.hasSentHeaders = true
	}
}

// writeMessage sends or queues message, and releases it.
func (c *connection) writeMessage(call *Call, message outgoingMessage) {
	defer scratchPool.Put(message.scratch)
	if call.isClosed.Load() {
		message.buffers.Free()
		return
	}
	c.writeResponseHeaders(call)
	length := len(message.head)
	if message.buffers == nil && call.getBacklogBytes() == 0 && int64(length) <= min(c.sendWindow, call.sendWindow) && c.getOutputLength() < outputBatchBytes {
		c.writeDataHeader(call, length)
		*c.output = append(*c.output, message.head...)
		return
	}
	if c.client.Responses.IsOverdrawn() && (call.span == nil || call.getBacklogBytes() >= freeInputBytes) {
		// Reads wait for the budget, but the response to a write exists before its size is known.
		// A login or a renewal keeps a few small responses.
		message.buffers.Free()
		c.reclaimCall(call)
		return
	}
	if call.backlog == nil {
		call.backlog = &backlog{account: &c.client.Responses}
	}
	call.backlog.add(message)
	c.queueBacklog(call)
}

func (c *connection) writeDataHeader(call *Call, length int) {
	c.sendWindow -= int64(length)
	call.sendWindow -= int64(length)
	c.pings.addResponseBytes(length)
	call.memory.movedBytes += length
	c.dataFrameCount.Add(1)
	c.writeFrameHeader(http2.FrameData, 0, call.id, length)
}

// endStream sends trailers after the backlog of an open stream, and closes it.
func (c *connection) endStream(call *Call, trailers []byte) {
	if call.getBacklogBytes() > 0 {
		call.backlog.trailers = trailers
		return
	}
	c.writeHeaderBlock(call.id, http2.FlagHeadersEndStream, trailers)
	if !call.isInputEnded {
		c.writeUint32Frame(http2.FrameRSTStream, call.id, uint32(http2.ErrCodeNo))
	}
	c.closeStream(call)
}

// growSendWindow reports whether the window is still valid. increment may be negative.
func (c *connection) growSendWindow(call *Call, increment int64) bool {
	call.sendWindow += increment
	c.queueBacklog(call)
	return call.sendWindow <= maxWindowBytes
}

func (c *connection) queueBacklog(call *Call) {
	if call.getBacklogBytes() > 0 && call.sendWindow > 0 && !call.backlog.isQueued {
		c.sendQueue = c.enqueueCall(c.sendQueue, call)
	}
}

func (c *connection) enqueueCall(queue []*Call, call *Call) []*Call {
	call.backlog.isQueued = true
	// While the connection cannot send, nothing else removes canceled calls.
	if len(queue) > 2*c.server.config.MaxStreams {
		queue = slices.DeleteFunc(queue, func(queued *Call) bool { return queued.isClosed.Load() })
	}
	return append(queue, call)
}

func (c *connection) hasSendableBacklog() bool { return len(c.sendQueue) > 0 && c.sendWindow > 0 }

// writeBacklogs fills the output with one frame of each call in turn, so that a
// large response does not hold back the others.
func (c *connection) writeBacklogs() {
	for c.hasSendableBacklog() && c.getOutputLength() < outputBatchBytes {
		call := c.sendQueue[0]
		c.sendQueue[0], c.sendQueue = nil, c.sendQueue[1:]
		call.backlog.isQueued = false
		if call.backlog.byteCount == 0 || call.sendWindow <= 0 {
			continue
		}
		length := int(min(maxFrameBytes, int64(call.backlog.messageLengths[0]), call.sendWindow, c.sendWindow))
		if call.backlog.messageLengths[0] > bulkMessageBytes && !c.takeBulkCredit(call, length) {
			continue
		}
		c.writeDataHeader(call, length)
		*c.output = call.backlog.moveTo(*c.output, length)
		if call.stream != nil && call.backlog.byteCount < maxBacklogBytes {
			wakeup.Notify(call.stream.writable)
		}
		if trailers := call.backlog.trailers; trailers != nil {
			c.endStream(call, trailers)
		}
		c.queueBacklog(call)
	}
	if c.pacer != nil && !c.hasSendableBacklog() {
		wakeup.Notify(c.pacer.exhausted)
	}
}
