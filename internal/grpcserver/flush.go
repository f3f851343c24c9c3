package grpcserver

import (
	"runtime"
	"sync"
	"time"
)

// connectionsPerFlusher is the length of the flushQueue for each of its goroutines.
const connectionsPerFlusher = 64

// flushQueue writes the output of connections on a few goroutines, which exist
// only while it is not empty. What a connection gains while it waits here goes
// into the same write, so the cost per message falls as the load rises.
type flushQueue struct {
	mutex        sync.Mutex
	connections  []*connection
	head         int
	flusherCount int
}

func (q *flushQueue) push(c *connection) {
	q.mutex.Lock()
	q.connections = append(q.connections, c)
	needsFlusher := q.flusherCount*connectionsPerFlusher < len(q.connections)-q.head && q.flusherCount < maxFlusherCount
	if needsFlusher {
		q.flusherCount++
	}
	q.mutex.Unlock()
	if needsFlusher {
		go q.runFlusher()
	}
}

var maxFlusherCount = runtime.GOMAXPROCS(0)

// pop returns nil if the calling goroutine must end.
func (q *flushQueue) pop() *connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.head == len(q.connections) {
		q.flusherCount--
		return nil
	}
	c := q.connections[q.head]
	q.connections[q.head] = nil
	if q.head++; 2*q.head >= len(q.connections) {
		length := copy(q.connections, q.connections[q.head:])
		clear(q.connections[length:])
		q.connections, q.head = q.connections[:length], 0
	}
	return c
}

func (q *flushQueue) runFlusher() {
	// The goroutines that one event has woken add their output first.
	runtime.Gosched()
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
	needsEntry := !c.isFlushing && c.corkCount == 0 && c.needsFlush()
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
	output := c.output
	if output != nil {
		c.writeDeferredPingAck()
	}
	if len(c.sendQueue) == 0 {
		c.sendQueue = nil
	}
	c.output = nil
	c.changed.Broadcast()
	isLast := c.phase == phaseClosing
	c.mutex.Unlock()
	if output == nil {
		c.finishFlush(nil, isLast, nil)
	} else if count := c.socket.tryWrite(*output); count == len(*output) {
		c.finishFlush(output, isLast, nil)
	} else {
		go func() { c.finishFlush(output, isLast, c.socket.write((*output)[count:])) }()
	}
}

// finishFlush releases isFlushing.
func (c *connection) finishFlush(output *[]byte, isLast bool, err error) {
	if output != nil && cap(*output) <= maxOutputBytes {
		*output = (*output)[:0]
		outputPool.Put(output)
	}
	if isLast && err == nil {
		err = c.socket.closeWrite()
	}
	c.mutex.Lock()
	if err != nil {
		c.close()
	} else if isLast {
		c.isHalfClosed, c.phaseDeadline = true, time.Now().Add(lingerTimeout)
	}
	c.isFlushing = false
	c.unlockAndScheduleFlush()
}
