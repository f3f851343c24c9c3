package netpoll

import (
	"errors"
	"io"
	"sync"
	"syscall"
)

const (
	closedDescriptor = -1
	// maxUnsentBytes bounds the replies that TLS itself writes to a client that does not read.
	maxUnsentBytes = 16 << 20
	// maxRetainedBytes bounds the input between two reads that empty the socket. A held
	// byte keeps all segments that were merged with it, which could close the receive window.
	maxRetainedBytes = 8 << 10
)

var (
	// errWouldBlock is a temporary net.Error, so crypto/tls continues a record after it.
	errWouldBlock  error = syscall.EAGAIN
	errUnsentLimit       = errors.New("unsent output exceeds maxUnsentBytes")
)

// readMode holds the settings of one pass over the available input.
type readMode struct {
	// Unless mayHaveEnded is set, a short read proves that nothing is left.
	mayHaveEnded bool
	// holdsInput leaves the last bytes in the kernel after they are read. Linux
	// acknowledges every second small segment at once if a read empties the socket.
	// Otherwise the acknowledgement goes with the response.
	holdsInput bool
}

// rawSocket is a stream whose Read and Write never wait.
type rawSocket struct {
	// mode, retainedBytes and isDrained belong to the reader.
	mode          readMode
	retainedBytes int
	isDrained     bool

	// mutex is held during each system call, so that none uses a reassigned descriptor.
	mutex      sync.Mutex
	descriptor int
	heldBytes  int
	unsent     []byte
}

func (r *rawSocket) Read(buffer []byte) (int, error) {
	if r.isDrained {
		return 0, errWouldBlock
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.discardHeld()
	flags := 0
	if r.mode.holdsInput && r.retainedBytes <= maxRetainedBytes {
		flags = syscall.MSG_PEEK
	}
	count, err := receive(r.descriptor, buffer, flags)
	switch {
	case err != nil:
		return 0, err
	case count == 0:
		return 0, io.EOF
	}
	r.isDrained = count < len(buffer) && !r.mode.mayHaveEnded
	if r.retainedBytes += count; flags == syscall.MSG_PEEK {
		if r.heldBytes = count; r.retainedBytes > maxRetainedBytes {
			r.discardHeld()
		}
	}
	if r.isDrained && r.heldBytes == 0 {
		r.retainedBytes = 0
	}
	return count, nil
}

// discardHeld runs under mutex.
func (r *rawSocket) discardHeld() {
	if r.heldBytes > 0 {
		discardInput(r.descriptor, r.heldBytes)
		r.heldBytes = 0
	}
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
	r.discardHeld() // Closing with unread input would reset the connection.
	descriptor, r.descriptor = r.descriptor, closedDescriptor
	return descriptor
}
