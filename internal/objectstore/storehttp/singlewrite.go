package storehttp

import (
	"net"
	"net/http"
	"sync"
)

const (
	// maxSingleWriteBytes bounds the copy. The kernel rarely accepts more at once.
	maxSingleWriteBytes = 1 << 20
	// requestOverheadBytes allows for the headers and for TLS.
	requestOverheadBytes = 4 << 10
)

// needsSingleWrite reports whether request must reach the kernel in one write. MinIO locks the key of a create-only
// PUT from its headers to the end of its body, so a member that is paused in between would block all others for 30 s.
func needsSingleWrite(request *http.Request) bool {
	return request.Header.Get("If-None-Match") != "" && request.ContentLength > 0 && request.ContentLength <= maxSingleWriteBytes
}

// bufferedConnection merges the writes between startBuffering and flushBuffer.
type bufferedConnection struct {
	net.Conn
	mutex sync.Mutex
	// buffer is nil unless writes are being merged.
	buffer []byte
}

func (c *bufferedConnection) startBuffering(bodyBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = make([]byte, 0, bodyBytes+requestOverheadBytes)
}

func (c *bufferedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.buffer == nil {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	c.buffer = append(c.buffer, data...)
	return len(data), nil
}

func (c *bufferedConnection) flushBuffer() {
	c.mutex.Lock()
	buffer := c.buffer
	c.buffer = nil
	c.mutex.Unlock()
	if len(buffer) > 0 {
		_, _ = c.Conn.Write(buffer) // It fails only on a broken connection, which the read of the response reports.
	}
}
