package netpoll

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Poller tells its sockets when they can be read or written.
type Poller struct {
	events           *eventSet
	getBatchInterval func() time.Duration
	workers          workerPool

	mutex   sync.Mutex
	sockets map[int32]*Socket
}

// NewPoller returns a running Poller. While getBatchInterval returns a positive
// time, input waits for up to that long, and one goroutine reads that of all sockets.
func NewPoller(getBatchInterval func() time.Duration) (*Poller, error) {
	events, err := newEventSet()
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	p := &Poller{events: events, getBatchInterval: getBatchInterval, sockets: map[int32]*Socket{}}
	go p.run()
	return p, nil
}

// Close stops the Poller. Call it after closing every Socket.
func (p *Poller) Close() {
	p.events.close()
	p.workers.close()
}

// register moves the socket to a new descriptor, because closing conn is the
// only way to remove it from Go's poller.
func (p *Poller) register(s *Socket, conn Conn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var descriptor int
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return fmt.Errorf("duplicate the descriptor: %w", err)
	}
	s.poller, s.writable = p, make(chan struct{}, 1)
	s.claimInput()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.events.add(descriptor); err != nil {
		return errors.Join(fmt.Errorf("add the descriptor to epoll: %w", err), unix.Close(descriptor))
	}
	s.raw.descriptor, p.sockets[int32(descriptor)] = descriptor, s
	conn.Close()
	return nil
}

func (p *Poller) remove(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sockets, int32(descriptor))
}

func (p *Poller) run() {
	for events := p.events.waitForEvents(); len(events) > 0; events = p.events.waitForEvents() {
		batch := &readBatch{sockets: p.claimReaders(events)}
		if interval := p.getBatchInterval(); interval > 0 {
			go batch.drain((*Socket).handleInput)
			time.Sleep(interval)
		}
		// What is left waits behind a slow handler, or needs more than one processor.
		batch.drain((*Socket).passClaim)
	}
}

// claimReaders returns the sockets that have input and no goroutine reading it.
// A late event for a reassigned descriptor only causes a needless read.
func (p *Poller) claimReaders(events []unix.EpollEvent) []*Socket {
	claimed := make([]*Socket, 0, len(events))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		if s := p.sockets[event.Fd]; s != nil && s.recordEvent(event.Events) {
			claimed = append(claimed, s)
		}
	}
	return claimed
}

// readBatch gives each of its sockets to one caller of drain.
type readBatch struct {
	sockets   []*Socket
	nextIndex atomic.Int64
}

func (b *readBatch) drain(handle func(*Socket)) {
	for index := b.nextIndex.Add(1) - 1; index < int64(len(b.sockets)); index = b.nextIndex.Add(1) - 1 {
		handle(b.sockets[index])
	}
}
