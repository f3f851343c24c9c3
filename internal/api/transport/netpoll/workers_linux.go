package netpoll

import "sync"

// maxIdleWorkerCount bounds the memory of the stacks that are kept.
const maxIdleWorkerCount = 512

// workerPool reads each socket on a goroutine of its own, so that a blocked Handler
// delays no other. It reuses those, because a new goroutine has to grow its stack.
type workerPool struct {
	mutex sync.Mutex
	// idle is ordered by the time of last use.
	idle     []chan *Socket
	isClosed bool
}

// startReading takes over the caller's claim on the input of s.
func (p *workerPool) startReading(s *Socket) {
	p.mutex.Lock()
	lastIndex := len(p.idle) - 1
	if lastIndex < 0 {
		p.mutex.Unlock()
		go p.runWorker(s)
		return
	}
	worker := p.idle[lastIndex]
	p.idle = p.idle[:lastIndex]
	p.mutex.Unlock()
	worker <- s
}

func (p *workerPool) runWorker(s *Socket) {
	for next := make(chan *Socket, 1); s != nil; s = <-next {
		if s.handleInput(); !p.addIdleWorker(next) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(worker chan *Socket) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = !p.isClosed && len(p.idle) < maxIdleWorkerCount; isAdded {
		p.idle = append(p.idle, worker)
	}
	return isAdded
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, worker := range p.idle {
		close(worker)
	}
	p.idle, p.isClosed = nil, true
}
