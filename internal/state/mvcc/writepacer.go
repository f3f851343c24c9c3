package mvcc

import (
	"io"
	"math"
	"sync"
	"time"
)

const (
	// pacingHeadroom is the ratio of the permitted write rate to its recent average.
	pacingHeadroom = 2
	// pacingWindow is the time constant of that average.
	pacingWindow = 4 * time.Second
)

// writePacer spreads the file writes of flushes and compactions, whose bursts
// delay the reads of values and take several processors at once.
//
// It sets no upper limit: while writes are continuous, the average and so the
// permitted rate double every three seconds.
type writePacer struct {
	// minRate is in bytes a second.
	minRate float64

	mutex sync.Mutex
	// averageRate is as of nextTime, at which the next write may start.
	averageRate float64
	nextTime    time.Time
}

// reserveBytes returns how long a write of byteCount bytes must wait.
func (p *writePacer) reserveBytes(now time.Time, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.After(p.nextTime) {
		p.advanceTime(now)
	}
	delay := p.nextTime.Sub(now)
	p.averageRate = max(p.averageRate, p.minRate/pacingHeadroom)
	p.advanceTime(p.nextTime.Add(time.Duration(float64(byteCount) / (pacingHeadroom * p.averageRate) * float64(time.Second))))
	p.averageRate += float64(byteCount) / pacingWindow.Seconds()
	return delay
}

func (p *writePacer) advanceTime(nextTime time.Time) {
	p.averageRate *= math.Exp(-nextTime.Sub(p.nextTime).Seconds() / pacingWindow.Seconds())
	p.nextTime = nextTime
}

// pacedWriter writes a table or a blob file at the rate of the store's writePacer,
// unless the store has a backlog or is closing.
type pacedWriter struct {
	io.Writer
	store *Store
}

func (w pacedWriter) Write(data []byte) (int, error) {
	if !w.store.hasBacklog.Load() && !w.store.isClosed.Load() {
		time.Sleep(w.store.filePacer.reserveBytes(time.Now(), len(data))) //nolint:forbidigo // A deterministic store has no pacedWriter.
	}
	return w.Writer.Write(data)
}
