package sharedlog

import "time"

const (
	growthInterval = 250 * time.Millisecond
	// fastGrowthRate is in compressed bytes per second.
	fastGrowthRate = 10 << 20
)

// growthMeter measures how quickly the log grows. Each racer uploads every byte
// and a probe that finds an entry downloads it, so on a fast log hedging would
// cost more in bandwidth than it saves in latency. All members measure the same
// log, so they agree without messages.
type growthMeter struct {
	// byteCount bytes have been committed since measuredAt.
	byteCount      int
	measuredAt     time.Duration
	bytesPerSecond float64
}

func (g *growthMeter) update(now time.Duration) {
	if elapsed := now - g.measuredAt; elapsed >= growthInterval {
		g.bytesPerSecond += (float64(g.byteCount)/elapsed.Seconds() - g.bytesPerSecond) / 4
		g.byteCount, g.measuredAt = 0, now
	}
}

func (g *growthMeter) isFast() bool {
	return g.bytesPerSecond > fastGrowthRate
}
