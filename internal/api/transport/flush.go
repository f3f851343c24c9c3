package transport

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectionsPerFlusher is the length of the flushQueue for each of its goroutines.
	connectionsPerFlusher = 128
	// busyMessagesPerSecond is the rate from which writes are delayed to save packets.
	// A link that is limited by packets needs that (journal/hot-path.md).
	busyMessagesPerSecond = 35_000
	// A burst lasts while each gatherInterval adds minBurstMessages. Its first
	// write waits for maxGatherIntervals at most.
	gatherInterval     = time.Millisecond
	minBurstMessages   = 256
	maxGatherIntervals = 4

	// The writes of a busy member are writeSpacing apart, but none waits for over
	// maxSpacingDelay. A commit's writes would otherwise fill the link's queue
	// at once, and delay the log's next messages.
	writeSpacing    = 35 * time.Microsecond
	maxSpacingDelay = 20 * time.Millisecond
	// spacingTolerance allows for timers, which are no finer than a millisecond.
	spacingTolerance = time.Millisecond
)

// maxFlusherCount leaves processors idle, because only an idle one polls the network promptly.
var maxFlusherCount = max(1, runtime.GOMAXPROCS(0)/2)

// flushQueue writes the output of connections on a few goroutines, which exist
// only while it is not empty. What a connection gains while it waits here goes
// into the same packet, so the cost per message falls as the load rises.
type flushQueue struct {
	// messageCount counts the messages of all connections.
	messageCount atomic.Int64
	// messageRate is in messages per second.
	messageRate atomic.Int64
	// sweptCount is messageCount at the last sweep.
	sweptCount int64

	mutex        sync.Mutex
	entries      []flushEntry
	head         int
	flusherCount int
	nextWriteAt  time.Time
}

type flushEntry struct {
	connection *connection
	queuedAt   time.Time
}

// measureRate is called once in each sweepInterval.
func (q *flushQueue) measureRate() {
	count := q.messageCount.Load()
	q.messageRate.Store(int64(float64(count-q.sweptCount) / sweepInterval.Seconds()))
	q.sweptCount = count
}

func (q *flushQueue) push(c *connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = append(q.entries, flushEntry{c, time.Now()})
	if q.flusherCount == 0 {
		q.flusherCount++
		go func() {
			q.waitForBurst()
			q.runFlusher()
		}()
	}
}

// waitForBurst lets the responses and watch events of one commit, which come
// from different goroutines, reach their connections before the first write.
func (q *flushQueue) waitForBurst() {
	if q.messageRate.Load() < busyMessagesPerSecond {
		return
	}
	for range maxGatherIntervals {
		before := q.messageCount.Load()
		time.Sleep(gatherInterval)
		if q.messageCount.Load()-before < minBurstMessages {
			return
		}
	}
}

// pop returns a connection to write, or the time to wait for one. With neither,
// the calling goroutine must end.
func (q *flushQueue) pop(now time.Time) (c *connection, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	length := len(q.entries) - q.head
	if length == 0 {
		q.flusherCount--
		return nil, 0
	}
	entry := q.entries[q.head]
	if q.messageRate.Load() >= busyMessagesPerSecond && now.Sub(entry.queuedAt) < maxSpacingDelay {
		if !q.reserveWrite(now) {
			if q.flusherCount > 1 {
				q.flusherCount--
				return nil, 0
			}
			return nil, spacingTolerance
		}
	} else if length > q.flusherCount*connectionsPerFlusher && q.flusherCount < maxFlusherCount {
		q.flusherCount++
		go q.runFlusher()
	}
	if q.head++; q.head >= length {
		q.entries, q.head = slices.Delete(q.entries, 0, q.head), 0
	}
	return entry.connection, 0
}

// reserveWrite reports whether the spacing allows a write now.
func (q *flushQueue) reserveWrite(now time.Time) bool {
	if earliest := now.Add(-spacingTolerance); q.nextWriteAt.Before(earliest) {
		q.nextWriteAt = earliest
	}
	if q.nextWriteAt.Sub(now) > spacingTolerance {
		return false
	}
	q.nextWriteAt = q.nextWriteAt.Add(writeSpacing)
	return true
}

func (q *flushQueue) runFlusher() {
	for {
		switch c, delay := q.pop(time.Now()); {
		case c != nil:
			c.mutex.Lock()
			c.flushOnce()
		case delay > 0:
			time.Sleep(delay)
		default:
			return
		}
	}
}

func (c *connection) needsFlush() bool {
	return c.phase != phaseClosed && !c.isHalfClosed && (c.output != nil || c.hasSendableBacklog() || c.phase == phaseClosing)
}

// unlockAndFlush writes on the calling goroutine, but never waits for the client.
func (c *connection) unlockAndFlush() {
	if c.isFlushing || !c.needsFlush() {
		c.mutex.Unlock()
		return
	}
	c.isFlushing = true
	c.flushOnce()
}

// unlockAndScheduleFlush leaves the write to another goroutine.
func (c *connection) unlockAndScheduleFlush() {
	needsEntry := !c.isFlushing && !c.isReading && c.needsFlush()
	c.isFlushing = c.isFlushing || needsEntry
	c.mutex.Unlock()
	if needsEntry {
		c.server.flushes.push(c)
	}
}

// flushOnce makes one write, and unlocks mutex. Its caller holds isFlushing,
// which passes to a new goroutine if the write has to wait.
func (c *connection) flushOnce() {
	c.writeBacklogs()
	output, afterWrite := c.output, c.afterWrite
	if output != nil {
		c.writeDeferredPingAck()
	}
	if len(c.sendQueue) == 0 {
		c.sendQueue = nil
	}
	c.output, c.afterWrite = nil, nil
	c.changed.Broadcast()
	isLast := c.phase == phaseClosing
	c.mutex.Unlock()
	needsWait, err := c.sendOutput(output)
	for _, action := range afterWrite {
		action()
	}
	if needsWait {
		go c.flushBlocking(isLast)
	} else {
		c.finishFlush(isLast, err)
		c.unlockAndScheduleFlush()
	}
}

// sendOutput runs without mutex, and releases output.
func (c *connection) sendOutput(output *[]byte) (needsWait bool, err error) {
	if output == nil {
		return false, nil
	}
	needsWait, err = c.socket.Write(*output)
	if cap(*output) <= maxOutputBytes {
		*output = (*output)[:0]
		outputPool.Put(output)
	}
	return needsWait, err
}

func (c *connection) flushBlocking(isLast bool) {
	c.isSocketFull.Store(true)
	err := c.socket.Flush()
	c.isSocketFull.Store(false)
	c.finishFlush(isLast, err)
	c.unlockAndFlush()
}

// finishFlush locks mutex and releases isFlushing.
func (c *connection) finishFlush(isLast bool, err error) {
	if isLast && err == nil {
		err = c.socket.CloseWrite()
	}
	c.mutex.Lock()
	if err != nil {
		c.close()
	} else if isLast {
		c.isHalfClosed, c.phaseDeadline = true, time.Now().Add(lingerTimeout)
	}
	c.isFlushing = false
}
