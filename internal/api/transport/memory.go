package transport

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/net/http2"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// The memory of a call apart from its messages and metadata.
const (
	asyncCallBytes = 512
	// unaryCallBytes and streamCallBytes are mostly goroutine stacks.
	unaryCallBytes  = 4 << 10
	streamCallBytes = 8 << 10
	// freeInputBytes is the part of a stream's input that streamCallBytes covers,
	// so that a lease renewal does not depend on the budget for requests.
	freeInputBytes = 2 << 10
)

// callMemory is what a call holds of its connection's budget. The backlog accounts for itself.
type callMemory struct {
	overhead, input budget.Allocation
	// isReleased forbids further charges. A goroutine that receives from a stream can outlive the handler.
	isReleased bool
	// waitingSince is the start of the period in which movedBytes were sent or
	// received. It is zero unless the call waits for its client.
	waitingSince time.Time
	movedBytes   int
	// afterEncoding holds the functions of AfterEncoding.
	afterEncoding []func()
}

// AfterEncoding arranges for action to run once the next response of ctx's call
// is encoded and charged. It reports false if ctx belongs to no running call.
func AfterEncoding(ctx context.Context, action func()) bool {
	call, found := ctx.Value(callKey{}).(*Call)
	if !found {
		return false
	}
	call.conn.mutex.Lock()
	defer call.conn.mutex.Unlock()
	if call.isRunning {
		call.memory.afterEncoding = append(call.memory.afterEncoding, action)
	}
	return call.isRunning
}

// runAfterEncoding needs the mutex of the connection.
func (c *Call) runAfterEncoding() {
	for _, action := range c.memory.afterEncoding {
		action()
	}
	c.memory.afterEncoding = nil
}

func (c *connection) getOverheadAccount(call *Call) *budget.Account {
	if call.method.stream != nil {
		return &c.client.Streams
	}
	return &c.client.Requests
}

// getRequestRefusal treats a login as a part of the stream that its client is about to open.
func (c *connection) getRequestRefusal(call *Call) error {
	if call.method.priority == budget.PriorityLogin {
		return c.server.config.StreamRefusal
	}
	return c.server.config.RequestRefusal
}

// chargeOverhead returns an error if the connection has no memory for a new call.
func (c *connection) chargeOverhead(call *Call, metadataBytes int) error {
	byteCount, refusal := int64(asyncCallBytes), c.getRequestRefusal(call)
	if call.method.stream != nil {
		byteCount, refusal = streamCallBytes, c.server.config.StreamRefusal
	} else if call.method.unary != nil {
		byteCount = unaryCallBytes
	}
	if !c.client.Resize(&call.memory.overhead, c.getOverheadAccount(call), call.method.priority, byteCount+int64(metadataBytes)) {
		return refusal
	}
	return nil
}

// chargeInput sets the size of what call holds of its requests, and reports whether it fits.
func (c *connection) chargeInput(call *Call, byteCount int) bool {
	if call.stream != nil {
		byteCount = max(byteCount-freeInputBytes, 0)
	}
	return !call.memory.isReleased && c.client.Resize(&call.memory.input, &c.client.Requests, call.method.priority, int64(byteCount))
}

// chargeRequest accounts for a whole unary request until its handler finishes.
// The handler holds it twice: decoded, and encoded again for the log.
func (c *connection) chargeRequest(call *Call, length int) bool { return c.chargeInput(call, 2*length) }

func (c *connection) releaseMemory(call *Call) {
	if call.memory.overhead.GetSize() > 0 { // Otherwise the call was refused, and may have no method.
		c.chargeInput(call, 0)
		c.client.Resize(&call.memory.overhead, c.getOverheadAccount(call), call.method.priority, 0)
	}
	call.memory.isReleased = true
}

// getStallTimeout returns zero unless call waits for its client, with memory that another call may need.
func (c *connection) getStallTimeout(call *Call, inputTimeout, outputTimeout time.Duration) time.Duration {
	switch {
	case outputTimeout > 0 && call.getBacklogBytes() > 0 && (call.sendWindow <= 0 || c.sendWindow <= 0 || c.isSocketFull.Load()):
		return outputTimeout
	case call.memory.input.GetSize() > 0 && len(call.input) > 0 && call.uploadPhase != uploadWaiting && !c.isRenewalBacklog(call):
		return inputTimeout
	}
	return 0
}

// isRenewalBacklog reports whether the input of a keep-alive stream waits for its handler, and not for its client.
func (c *connection) isRenewalBacklog(call *Call) bool {
	if !call.isRenewalStream() || call.getBacklogBytes() > 0 {
		return false
	}
	length, err := getMessageLength(call.input, call.getMaxMessageBytes())
	return err == nil && length <= len(call.input)
}

// resetStalledCalls reclaims the memory of calls whose client sends or reads
// too slowly. The calls of a connection share budget.MinTransferRate.
func (c *connection) resetStalledCalls(now time.Time) {
	inputTimeout, outputTimeout := cmp.Or(c.client.Reserve.GetStallTimeout(), c.client.Requests.GetStallTimeout()), c.client.Responses.GetStallTimeout()
	if inputTimeout == 0 && outputTimeout == 0 && c.waitingCallCount == 0 {
		return
	}
	minRate := budget.MinTransferRate / max(c.waitingCallCount, 1)
	c.waitingCallCount = 0
	for call := range c.streams.All {
		timeout, memory := c.getStallTimeout(call, inputTimeout, outputTimeout), &call.memory
		if timeout == 0 {
			memory.waitingSince = time.Time{}
			continue
		}
		c.waitingCallCount++
		switch {
		case memory.waitingSince.IsZero() || float64(memory.movedBytes) > float64(minRate)*timeout.Seconds():
			memory.waitingSince, memory.movedBytes = now, 0
		case now.Sub(memory.waitingSince) >= timeout:
			c.reclaimCall(call)
		}
	}
}

// reclaimCall ends a call whose response may be partly sent. After
// INTERNAL_ERROR, etcd's clients resume a watch and do not repeat a write.
func (c *connection) reclaimCall(call *Call) {
	c.client.CountReset()
	call.span.Refuse()
	c.resetStream(call.id, http2.ErrCodeInternal)
}
