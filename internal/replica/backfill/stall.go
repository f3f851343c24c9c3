package backfill

import "time"

// Ranged GETs let a member serve early only while its start needs few round trips in a row. Whatever the data,
// a start that has spent stallMeter.limit on them downloads everything at full speed, and so is never much slower than a plain download.
const (
	baseStallLimit = time.Second
	// Each stallBytesPerSecond of holes add a second, which is an eighth of their download at 1 GB/s.
	stallBytesPerSecond = 8e9
	// The same holds once prefetches have taken one of prefetchDivisor parts of the holes, because the chunks repeat those bytes.
	prefetchDivisor = 6
	// minBulkBytes of ranges in flight use the link about as well as chunks do.
	minBulkBytes = 4 << 20
)

// stallMeter adds up the time in which the writer waits for a value while the link has room, until the member has caught up.
type stallMeter struct {
	limit, total, observedAt time.Duration
	isStalled, hasCaughtUp   bool
	// isRequired is set once apply waits for the whole download.
	isRequired bool
	// prefetchBytes is what the prefetches may still take.
	prefetchBytes int64
}

func newStallMeter(remainingBytes int64) stallMeter {
	return stallMeter{prefetchBytes: remainingBytes / prefetchDivisor, limit: baseStallLimit + time.Duration(float64(remainingBytes)/stallBytesPerSecond*float64(time.Second))}
}

func (m *stallMeter) observeWriter(now time.Duration, isStalled bool) {
	if m.isStalled {
		m.total += now - m.observedAt
	}
	m.isStalled, m.observedAt = isStalled, now
}

func (m *stallMeter) needsFullSpeed() bool {
	return m.isRequired || !m.hasCaughtUp && m.total >= m.limit || m.dropsPrefetches()
}

func (m *stallMeter) dropsPrefetches() bool { return !m.hasCaughtUp && m.prefetchBytes < 0 }

// RequireFullSpeed is for a caller that waits for the end of the download.
func (d *Download) RequireFullSpeed() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stall.isRequired = true
	d.wakeup.Notify()
}

// MarkCaughtUp ends a download at full speed, because the member now shares its link with clients.
func (d *Download) MarkCaughtUp() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stall.hasCaughtUp = true
}
