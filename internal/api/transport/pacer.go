package transport

import (
	"sync/atomic"
	"time"
)

// TCP lets every connection fill the queue of a shared link, and small responses
// then wait behind all of them. So connections take turns to send bulk data.
// journal/overload.md has the measurements.
const (
	// bulkMessageBytes is the unsent length above which a message is paced.
	bulkMessageBytes = 128 << 10
	// bulkWindowBytes is divided among the connections that hold a slot. It is
	// a queue of 4 ms at 2 Gbit/s.
	bulkWindowBytes = 1 << 20
	bulkSlotCount   = 4
	// maxQueuedBytes is the rest of a turn at which the next one starts, so that
	// the link is not idle. It exceeds the one segment whose acknowledgement may be delayed.
	maxQueuedBytes = 96 << 10
	// bulkSlotTimeout takes the slot from a slow or distant client. It so sets
	// the lowest total rate, 35 MB/s.
	bulkSlotTimeout = 30 * time.Millisecond
	// localRoundTrip is the part of a path whose bytes bulkWindowBytes already covers.
	localRoundTrip = 2 * time.Millisecond
	// The kernel reports no acknowledgements, so a pacer polls with backoff.
	minPollInterval = time.Millisecond
	maxPollInterval = 100 * time.Millisecond
)

// bulkSlots bounds the bulk bytes of all connections that wait in the network.
type bulkSlots struct {
	held chan struct{}
	// demandCount counts the connections that hold a slot or wait for one.
	demandCount atomic.Int64
}

// acquire waits in arrival order, and returns the bytes that the slot allows.
func (s *bulkSlots) acquire() (quantum int) {
	s.demandCount.Add(1)
	s.held <- struct{}{}
	return bulkWindowBytes / int(min(s.demandCount.Load(), bulkSlotCount))
}

func (s *bulkSlots) release() {
	s.demandCount.Add(-1)
	<-s.held
}

// pacer is the state of a connection that has bulk data to send.
type pacer struct {
	// calls holds the calls that left sendQueue for lack of credit.
	calls []*Call
	// exhausted is signaled when the connection can send no more of its backlogs.
	exhausted chan struct{}
}

// takeBulkCredit reports whether call may send length bytes now. Otherwise the
// pacer returns it to sendQueue later.
func (c *connection) takeBulkCredit(call *Call, length int) bool {
	if c.bulkCredit > 0 {
		c.bulkCredit -= length
		return true
	}
	if c.pacer == nil {
		c.pacer = &pacer{exhausted: make(chan struct{}, 1)}
		go c.runPacer(c.pacer)
	}
	c.pacer.calls = c.enqueueCall(c.pacer.calls, call)
	return false
}

// runPacer ends when no call waits for credit.
func (c *connection) runPacer(p *pacer) {
	for {
		// A client that does not read, or is slower than the link, waits without a slot.
		waitForDelivery(c.getSendState, time.Time{})
		quantum := c.server.bulk.acquire()
		deadline := time.Now().Add(bulkSlotTimeout)
		c.mutex.Lock()
		c.bulkCredit, p.calls, c.sendQueue = quantum, nil, append(c.sendQueue, p.calls...)
		isSending := c.hasSendableBacklog()
		select {
		case <-p.exhausted:
		default:
		}
		c.unlockAndFlush()
		if isSending {
			select {
			case <-p.exhausted:
			case <-time.After(bulkSlotTimeout):
			}
		}
		waitForDelivery(c.getSendState, deadline)
		c.server.bulk.release()

		c.mutex.Lock()
		// A call that is still behind others in sendQueue would otherwise miss every
		// turn. What it keeps is no more than a message may send without a turn.
		if c.bulkCredit = min(c.bulkCredit, bulkMessageBytes); len(c.sendQueue) == 0 {
			c.bulkCredit = 0
		}
		if len(p.calls) == 0 || c.phase >= phaseClosing {
			c.pacer = nil
			c.mutex.Unlock()
			return
		}
		c.mutex.Unlock()
	}
}

// waitForDelivery returns once at most maxQueuedBytes wait in the socket and in
// the network. With a deadline, it also returns then or if the client is not reading.
// Without one it ignores later output, because small responses can keep the socket full.
func waitForDelivery(getState func() sendState, deadline time.Time) {
	state := getState()
	endOffset := state.acknowledgedBytes + state.outstandingBytes
	for start := time.Now(); ; state = getState() {
		pathBytes := state.deliveryRate * max(state.minRoundTrip-localRoundTrip, 0).Seconds() // They are in no queue.
		if deadline.IsZero() {
			state.outstandingBytes = min(state.outstandingBytes, endOffset-state.acknowledgedBytes)
		}
		if state.outstandingBytes-int64(pathBytes) <= maxQueuedBytes {
			return
		}
		if !deadline.IsZero() && (state.isReceiverLimited || time.Now().After(deadline)) {
			return
		}
		time.Sleep(min(max(time.Since(start)/8, minPollInterval), maxPollInterval))
	}
}
