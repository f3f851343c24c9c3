package transport

import (
	"time"

	"golang.org/x/net/http2"
)

const (
	// maxPingStrikes is the number of early pings that gRPC's keepalive protocol tolerates.
	maxPingStrikes = 2
	// maxDeferredSampleBytes is the traffic after which a bandwidth ping is answered.
	maxDeferredSampleBytes = 16 << 10
)

var (
	drainPing     = [8]byte{'d', 'r', 'a', 'i', 'n'}
	keepalivePing = [8]byte{}
	// bandwidthPing is the payload with which grpc-go clients size their windows.
	bandwidthPing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
)

type pingState struct {
	// hasInput is set by each read and cleared by each sweep, so a read needs no clock.
	hasInput      bool
	lastInputAt   time.Time
	keepaliveAt   time.Time // zero unless a ping is unanswered
	lastPingAt    time.Time
	strikeCount   int
	responseBytes int // since the client's last ping
	sampleBytes   int // since the last answer to a bandwidth ping
	// deferredSweeps is 0 unless a bandwidth ping is unanswered, and then counts sweeps from 1.
	deferredSweeps int
}

func (c *connection) handlePing(frame *http2.PingFrame) {
	if frame.IsAck() {
		if frame.Data == drainPing && c.phase == phaseAnnounced {
			c.refuseNewCalls()
		} else if frame.Data == probePing {
			c.probe.recordAnswer()
		}
		return
	}
	pings, now := &c.pings, time.Now()
	// grpc-go pings after every response on a quiet connection. It sends no further ping
	// before the answer, and a small sample cannot grow its window, so the answer waits for a large one.
	if frame.Data == bandwidthPing && pings.deferredSweeps == 0 {
		pings.deferredSweeps = 1
		c.writePingAckIfSampleIsLarge()
	} else {
		c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
	}
	if pings.responseBytes > 0 {
		pings.strikeCount = 0
	} else if now.Sub(pings.lastPingAt) < c.server.config.MinPingInterval {
		pings.strikeCount++
	}
	pings.responseBytes, pings.lastPingAt = 0, now
	if pings.strikeCount > maxPingStrikes {
		c.fail(http2.ErrCodeEnhanceYourCalm, "too_many_pings") // Clients match this text.
	}
}

func (p *pingState) addResponseBytes(byteCount int) {
	p.responseBytes += byteCount
	p.sampleBytes += byteCount
}

func (c *connection) writePingAckIfSampleIsLarge() {
	if c.pings.sampleBytes >= maxDeferredSampleBytes {
		c.writeDeferredPingAck()
	}
}

func (c *connection) writeDeferredPingAck() {
	if c.pings.deferredSweeps > 0 && c.phase < phaseClosing {
		c.pings.deferredSweeps, c.pings.sampleBytes = 0, 0
		c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, bandwidthPing[:])
	}
}

func (c *connection) checkKeepalive(now time.Time) {
	pings, config := &c.pings, &c.server.config
	if pings.deferredSweeps > 1 {
		c.writeDeferredPingAck()
	} else if pings.deferredSweeps > 0 {
		pings.deferredSweeps++
	}
	switch {
	case pings.hasInput:
		pings.hasInput, pings.lastInputAt, pings.keepaliveAt = false, now, time.Time{}
	case !pings.keepaliveAt.IsZero():
		if now.Sub(pings.keepaliveAt) > config.KeepaliveTimeout {
			c.close()
		}
	case now.Sub(pings.lastInputAt) > config.KeepaliveInterval && min(config.KeepaliveInterval, config.KeepaliveTimeout) > 0 && c.phase < phaseClosing:
		pings.keepaliveAt = now
		c.writeFrame(http2.FramePing, 0, 0, keepalivePing[:])
	}
}
