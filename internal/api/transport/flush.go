package transport

import "time"

func (c *connection) needsFlush() bool {
	return c.phase != phaseClosed && !c.isHalfClosed && (c.output != nil || c.hasSendableBacklog() || c.phase == phaseClosing)
}

// getFlushPriority spaces the messages of streams, for which no call waits. A
// backlog takes many writes, so it is spaced only if that saves scarce CPU time.
func (c *connection) getFlushPriority() flushPriority {
	if c.canJoinOutput() {
		return priorityJoined
	}
	if c.hasUrgentOutput || c.hasSendableBacklog() && !c.server.load.isBusy() {
		return priorityUrgent
	}
	return prioritySpaced
}

// unlockAndFlush writes on the calling goroutine, but never waits for the client.
// It leaves output to the flushQueue that waits there and is not urgent.
func (c *connection) unlockAndFlush() {
	if c.isFlushing || !c.needsFlush() {
		c.mutex.Unlock()
		return
	}
	if priority := c.getFlushPriority(); priority == priorityJoined || priority == prioritySpaced && c.queuedPriority.Load() >= prioritySpaced {
		c.unlockAndScheduleFlush()
		return
	}
	c.unlockAndWrite()
}

// unlockAndWrite makes the connection's entry in the flushQueue obsolete.
func (c *connection) unlockAndWrite() {
	c.isFlushing = true
	c.queuedPriority.Store(priorityNone)
	c.flushOnce()
}

// unlockAndScheduleFlush leaves the write to another goroutine.
func (c *connection) unlockAndScheduleFlush() { c.unlockAndQueueFlush(false) }

// unlockAndQueueFlush takes the argument of flushQueue.push.
func (c *connection) unlockAndQueueFlush(isDeferred bool) {
	priority := c.getFlushPriority()
	needsEntry := !c.isFlushing && !c.isReading && c.needsFlush() && priority > c.queuedPriority.Load()
	if needsEntry {
		c.queuedPriority.Store(priority)
	}
	c.mutex.Unlock()
	if needsEntry {
		c.server.flushes.push(c, priority, isDeferred)
	}
}

// FlushDeferred writes the responses of the calls with DeferFlush, and others that are due. It never waits for a client.
func (s *Server) FlushDeferred() { s.flushes.runFlusherIfIdle() }

// flushQueued locks mutex, and makes the write of an entry of the flushQueue.
func (c *connection) flushQueued() {
	c.mutex.Lock()
	c.queuedPriority.Store(priorityNone)
	if c.isFlushing || !c.needsFlush() {
		c.mutex.Unlock()
		return
	}
	c.unlockAndWrite()
}

// flushOnce makes one write, and unlocks mutex. Its caller holds isFlushing,
// which passes to a new goroutine if the write has to wait.
func (c *connection) flushOnce() {
	c.writeBacklogs()
	output, afterWrite := c.output, c.afterWrite
	if output != nil {
		c.writePingAckIfSampleIsLarge()
		c.writeRequestedProbe()
	}
	if len(c.sendQueue) == 0 {
		c.sendQueue = nil
	}
	c.output, c.afterWrite, c.hasUrgentOutput, c.joinableBytes = nil, nil, false, 0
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
