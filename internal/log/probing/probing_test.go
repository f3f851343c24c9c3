package probing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const millisecond = time.Millisecond

func newSnapshot(put, get Latency) Snapshot {
	return Snapshot{MemberID: 9, MemberCount: 7, PutBudget: 250, Slowdown: 1, ShareCount: 1, Put: put, Get: get}
}

var uniformLatency = Latency{P5: 23 * millisecond, P95: 77 * millisecond}

func TestSelectProberWeighsDelayAgainstGain(t *testing.T) {
	uniform := newSnapshot(uniformLatency, uniformLatency)
	fast := newSnapshot(Latency{5 * millisecond, 5 * millisecond}, Latency{5 * millisecond, 5 * millisecond})
	fast.PutBudget = 1000
	near := Offer{MemberID: 3, RoundTrip: millisecond, GetP5: uniformLatency.P5}
	for name, testCase := range map[string]struct {
		snapshot              Snapshot
		offers                []Offer
		currentID, expectedID uint64
	}{
		"no offer":           {uniform, nil, 3, 9},
		"lowest ID":          {uniform, []Offer{{4, millisecond, 0}, near, {5, millisecond, 0}}, 4, 3},
		"higher ID":          {uniform, []Offer{{10, millisecond, 0}}, 9, 9},
		"slow link":          {uniform, []Offer{{1, 30 * millisecond, 0}, near}, 1, 3},
		"slow store":         {uniform, []Offer{{1, millisecond, 60 * millisecond}, near}, 1, 3},
		"marginal, selected": {uniform, []Offer{{1, 15 * millisecond, 0}}, 1, 1},
		"marginal, new":      {uniform, []Offer{{1, 15 * millisecond, 0}}, 9, 9},
		"nothing to gain":    {fast, []Offer{{1, millisecond, 0}}, 1, 9},
	} {
		assert.Equal(t, testCase.expectedID, testCase.snapshot.SelectProber(testCase.offers, testCase.currentID), name)
	}
}

func TestOnlyBusyUnthrottledMemberOffers(t *testing.T) {
	s := newSnapshot(uniformLatency, uniformLatency)
	assert.True(t, s.CanOffer(1))
	assert.False(t, s.CanOffer(0.5))
	s.Slowdown = 2
	assert.False(t, s.CanOffer(1))
}

func TestTargetAgeFollowsTheStore(t *testing.T) {
	s3 := newSnapshot(Latency{P5: 44 * millisecond}, Latency{P5: 10 * millisecond})
	assert.Greater(t, s3.ComputeMaxTargetAge(0, 0), 10*millisecond)
	assert.Less(t, s3.ComputeMaxTargetAge(0, 0.99), s3.Put.P5)
	assert.Zero(t, s3.ComputeMaxTargetAge(HedgeCount-1, 0.5))
	assert.Zero(t, newSnapshot(s3.Put, Latency{}).ComputeMaxTargetAge(0, 0.5), "the latency of GETs is unknown")

	congested := newSnapshot(Latency{P5: 50 * millisecond}, Latency{P5: 40 * millisecond})
	assert.Zero(t, congested.ComputeMaxTargetAge(0, 0.5))

	uniform := newSnapshot(uniformLatency, uniformLatency)
	assert.Zero(t, uniform.ComputeMaxTargetAge(0, 0.5))
	uniform.ShareCount = 7
	assert.Positive(t, uniform.ComputeMaxTargetAge(0, 0.5))
	uniform.FindAgeP5 = 8 * millisecond
	assert.Zero(t, uniform.ComputeMaxTargetAge(0, 0.5), "the store shows entries early")
}
