package clientport

import (
	"context"
	"net"
	"sync"
	"time"
)

// queue is a net.Listener whose connections come from a Router.
type queue struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
	// holdTimer, unless it is nil or stopped, closes a queue that has no consumer yet.
	holdTimer *time.Timer
}

func newQueue() *queue {
	return &queue{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// isOpen is false for nil.
func (q *queue) isOpen() bool {
	if q == nil {
		return false
	}
	select {
	case <-q.closed:
		return false
	default:
		return true
	}
}

// offer reports whether Accept took conn.
func (q *queue) offer(ctx context.Context, conn net.Conn) bool {
	select {
	case q.connections <- conn:
		return true
	case <-q.closed:
	case <-ctx.Done():
	}
	return false
}

func (q *queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.connections:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *queue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

// Addr returns the unspecified address, because a queue serves several ports.
func (q *queue) Addr() net.Addr { return &net.TCPAddr{} }
