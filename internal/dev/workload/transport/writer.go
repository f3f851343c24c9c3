package transport

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// writeTimeout ends a connection whose server has stopped reading.
const writeTimeout = 10 * time.Second

// frameWriter holds the output of a connection until flush. Its framer cannot fail: it writes valid frames to memory.
type frameWriter struct {
	*http2.Framer
	output      bytes.Buffer
	headerBlock []byte
}

// frameWriters keeps the buffers in the processors' caches, which those of thousands of connections would not fit.
var frameWriters = sync.Pool{New: func() any {
	w := new(frameWriter)
	w.Framer = http2.NewFramer(&w.output, nil)
	return w
}}

// getWriter needs the mutex. flush must follow before its release.
func (c *Conn) getWriter() *frameWriter {
	if c.writer == nil {
		c.writer = frameWriters.Get().(*frameWriter)
	}
	return c.writer
}

// flush needs the mutex, and does not wait. The socket keeps what the kernel does not take.
func (c *Conn) flush() {
	w := c.writer
	if w == nil {
		return
	}
	c.writer = nil
	needsWait, err := c.socket.Write(w.output.Bytes())
	if w.output.Reset(); w.output.Cap() <= maxRetainedSize {
		frameWriters.Put(w)
	}
	if err != nil {
		c.closeWithError(err)
	} else if needsWait && !c.isClosed {
		if c.blockedWriteCount++; c.blockedWriteCount == 1 {
			go c.flushBlockedWrites()
		}
	}
}

func (c *Conn) flushAndUnlock() {
	c.flush()
	c.mutex.Unlock()
}

func (c *Conn) flushBlockedWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for count := c.blockedWriteCount; count > 0; count = c.blockedWriteCount {
		c.mutex.Unlock()
		timer := time.AfterFunc(writeTimeout, func() { c.lockAndClose(errors.New("the server does not read")) })
		err := c.socket.Flush()
		timer.Stop()
		c.mutex.Lock()
		if c.blockedWriteCount -= count; err != nil {
			c.closeWithError(err)
			return
		}
	}
}
