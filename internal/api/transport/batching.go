package transport

import (
	"strings"
	"time"

	"golang.org/x/net/http2"
)

const (
	// minBatchCalls is the size below which a batch costs more packets than it saves.
	minBatchCalls = 4
	// maxBatchCalls exempts a connection whose calls already share packets, and
	// whose client could not start them all within batchOpenTime.
	maxBatchCalls = 256
	// batchOpenTime lets a client start the calls that have waited.
	batchOpenTime = 10 * time.Millisecond
)

// callBatcher makes a client send its calls in batches. On a link that is limited
// by packets, a refusal costs as much as a response, so only fewer packets help.
// The stream limit alternates between 0 and its usual value, as RFC 9113 allows
// for short periods. Open streams, such as lease renewals, are not affected.
type callBatcher struct {
	// callCount counts the calls since countedFrom.
	callCount   int
	countedFrom time.Time
	// isActive is set from the decision to close until the connection is open again.
	isActive bool
}

// SetBatchInterval makes busy clients send new calls once in each interval.
// 0, the default, lets them send at any time.
func (s *Server) SetBatchInterval(interval time.Duration) { s.batchInterval.Store(int64(interval)) }

// canBatch reports whether a client is known to start its waiting calls when the
// stream limit rises. gRPC's C core 1.51 left some waiting.
func canBatch(userAgent string) bool {
	return strings.Contains(userAgent, "grpc-go/") || strings.Contains(userAgent, "grpc-node-js/")
}

// countCall is called for each new stream.
func (c *connection) countCall(userAgent string) {
	interval := time.Duration(c.server.batchInterval.Load())
	if interval == 0 || !canBatch(userAgent) {
		return
	}
	b := &c.batcher
	if now := time.Now(); !b.isActive && now.Sub(b.countedFrom) > interval {
		b.callCount, b.countedFrom = 0, now
	}
	if b.callCount++; b.callCount == minBatchCalls && !b.isActive {
		b.isActive = true
		time.AfterFunc(batchOpenTime, c.closeBatch)
	}
}

func (c *connection) closeBatch() {
	interval := time.Duration(c.server.batchInterval.Load())
	c.mutex.Lock()
	defer c.unlockAndScheduleFlush()
	if c.batcher.isActive = c.batcher.callCount < maxBatchCalls; c.batcher.isActive {
		c.writeStreamLimit(0)
		time.AfterFunc(interval, c.openBatch)
	}
}

func (c *connection) openBatch() {
	c.mutex.Lock()
	defer c.unlockAndScheduleFlush()
	c.batcher = callBatcher{}
	c.writeStreamLimit(c.server.config.MaxStreams)
}

func (c *connection) writeStreamLimit(limit int) {
	if c.phase < phaseClosing {
		c.writeSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(limit)})
	}
}
