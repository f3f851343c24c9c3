package commandline

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes is what one destination may lag before lines are dropped.
	maxQueuedLogBytes = 4 << 20
	// logFlushTimeout is how long a destination may delay the end of the process.
	logFlushTimeout = time.Second
)

// logQueue decouples a service from one destination of its log: Write never blocks or fails.
// Lines arrive whole and in order, or are dropped and counted.
type logQueue struct {
	destination io.Writer

	mutex        sync.Mutex
	lines        [][]byte
	queuedBytes  int
	droppedCount int
	// drained is closed when the goroutine that writes the lines ends. It is nil while none runs.
	drained chan struct{}
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes > maxQueuedLogBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.lines, q.queuedBytes = append(q.lines, append([]byte(nil), line...)), q.queuedBytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

func (q *logQueue) writeLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines[0], q.lines = nil, q.lines[1:]
		q.mutex.Unlock()
		_, err := q.destination.Write(line)
		q.mutex.Lock()
		q.queuedBytes -= len(line)
		if err != nil {
			q.droppedCount++
		} else if droppedCount := q.droppedCount; droppedCount > 0 && len(q.lines) == 0 {
			q.droppedCount = 0
			q.mutex.Unlock()
			slog.Warn("dropped log lines that a destination did not accept", "line_count", droppedCount)
			q.mutex.Lock()
		}
	}
	close(q.drained)
	q.drained = nil
}

// flushLines waits until the queue is empty, or until deadline.
func (q *logQueue) flushLines(deadline time.Time) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(time.Until(deadline)):
		}
	}
}
