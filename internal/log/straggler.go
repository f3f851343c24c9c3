package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/flow"
)

const (
	// stragglerMargin is how far above the group's median a round trip makes a
	// member a straggler. It remains one until the excess has halved.
	stragglerMargin = 12 * time.Millisecond
	// roundTripSmoothing is the inverse weight of one sample in the mean.
	roundTripSmoothing = 16
)

// roundTripMeter averages the latency of GETs with little or no body. Members
// share the store, so they differ by the delay in their links and processes.
type roundTripMeter struct {
	mean time.Duration
	// sampleCount counts the samples since the last report, and totalCount all, up to roundTripSmoothing.
	sampleCount, totalCount int
}

func (m *roundTripMeter) observe(latency time.Duration) {
	m.totalCount = min(m.totalCount+1, roundTripSmoothing)
	m.mean += (latency - m.mean) / time.Duration(m.totalCount)
	m.sampleCount++
}

// updateStragglerStatus runs with each heartbeat. A straggler leaves the races
// to others: it would seldom win, and its claims lack batches that all other
// claims hold, which has those batches stored twice.
func (g *group) updateStragglerStatus(meter *roundTripMeter, hasLargeEntries, hasLoad, isCongested bool) {
	self := &g.self
	if meter.sampleCount > 0 && meter.totalCount == roundTripSmoothing && (hasLargeEntries || isCongested) {
		self.roundTrip, self.roundTripExpiresAt, meter.sampleCount = meter.mean, g.now+silenceTimeout, 0
		g.broadcast(roundTripReport{meter.mean})
	}
	var roundTrips []time.Duration
	for _, member := range g.members {
		if member.hasRoundTrip(g.now) {
			roundTrips = append(roundTrips, member.roundTrip)
		}
	}
	slices.Sort(roundTrips)
	margin, referenceIndex := stragglerMargin, len(roundTrips)/2
	if isCongested {
		// The links of most members may be full, and every claim through one of them delays its other data.
		margin, referenceIndex = flow.TargetDelay, 0
	}
	if g.isStraggler {
		margin /= 2
	}
	// When a load ends, a prober's last responses are its slowest, and few later samples correct its mean.
	g.isStraggler = hasLoad && self.hasRoundTrip(g.now) && self.roundTrip > roundTrips[referenceIndex]+margin
}

func (s *peerState) hasRoundTrip(now time.Duration) bool {
	return s.roundTrip > 0 && now < s.roundTripExpiresAt
}
