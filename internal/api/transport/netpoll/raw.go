package netpoll

import (
	"fmt"
	"io"
	"sync"
	"syscall"
)

const (
	closedDescriptor = -1
	// maxUnsentBytes bounds the replies that TLS itself writes to a client that does not read.
	maxUnsentBytes = 16 << 20
)

var (
	// errWouldBlock is a temporary net.Error, so crypto/tls continues a record after it.
	errWouldBlock  error = syscall.EAGAIN
	errUnsentLimit       = fmt.Errorf("unsent output exceeds %d bytes", maxUnsentBytes)
)

// rawSocket is a stream whose Read and Write never wait.
type rawSocket struct {
	// The reader owns these. Unless mayHaveEnded is set, a short read proves that nothing is left.
	mayHaveEnded, isDrained bool

	// mutex is held during each system call, so that none uses a reassigned descriptor.
	mutex      sync.Mutex
	descriptor int
	unsent     []byte
}

func (r *rawSocket) Read(buffer []byte) (int, error) {
	if r.isDrained {
		return 0, errWouldBlock
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count, err := receive(r.descriptor, buffer)
	switch {
	case err != nil:
		return 0, err
	case count == 0:
		return 0, io.EOF
	}
	r.isDrained = count < len(buffer) && !r.mayHaveEnded
	return count, nil
}

// Write keeps what the kernel does not take. It leaves errors of the socket to sendUnsent.
func (r *rawSocket) Write(data []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.unsent) > maxUnsentBytes {
		return 0, errUnsentLimit
	}
	rest := data
	if len(r.unsent) == 0 {
		if count, err := send(r.descriptor, data); err == nil {
			rest = data[count:]
		}
	}
	r.unsent = append(r.unsent, rest...)
	return len(data), nil
}

func (r *rawSocket) hasUnsent() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.unsent) > 0
}

func (r *rawSocket) sendUnsent() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.unsent) > 0 {
		count, err := send(r.descriptor, r.unsent)
		if err != nil {
			return err
		}
		r.unsent = r.unsent[count:]
	}
	r.unsent = nil
	return nil
}

func (r *rawSocket) closeWrite() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return syscall.Shutdown(r.descriptor, syscall.SHUT_WR)
}

// takeDescriptor makes every later system call fail.
func (r *rawSocket) takeDescriptor() (descriptor int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	descriptor, r.descriptor = r.descriptor, closedDescriptor
	return descriptor
}
