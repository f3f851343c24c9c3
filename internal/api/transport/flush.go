package transport

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// connectionsPerFlusher is the length of the flushQueue for each of its goroutines.
const connectionsPerFlusher = 128

// maxFlusherCount leaves processors idle, because only an idle one polls the network promptly.
var maxFlusherCount = max(1, runtime.GOMAXPROCS(0)/2)

// flushQueue writes the output of connections on a few goroutines, which exist
// only while it is not empty. What a connection gains while it waits here goes
// into the same packet, so the cost per message falls as the load rises.
type flushQueue struct {
	mutex        sync.Mutex
	connections  []*connection
	head         int
	flusherCount int
}

func (q *flushQueue) push(c *connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connections = append(q.connections, c)
	if len(q.connections)-q.head > q.flusherCount*connectionsPerFlusher && q.flusherCount < maxFlusherCount {
		q.flusherCount++
		go q.runFlusher()
	}
}

// pop returns a connection to write. After nil, the calling goroutine must end.
func (q *flushQueue) pop() *connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	length := len(q.connections) - q.head
	if length == 0 {
		q.flusherCount--
		return nil
	}
	c := q.connections[q.head]
	if q.head++; q.head >= length {
		q.connections, q.head = slices.Delete(q.connections, 0, q.head), 0
	}
	return c
}

func (q *flushQueue) runFlusher() {
	for c := q.pop(); c != nil; c = q.pop() {
		c.mutex.Lock()
		c.flushOnce()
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
