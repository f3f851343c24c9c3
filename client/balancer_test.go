package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func newPicker(memberCount, slowCount int) *failoverPicker {
	picker := new(failoverPicker)
	for index := range memberCount {
		health := newMemberHealth()
		for range slowLateCount {
			health.observeAnswer(time.Now(), index < slowCount)
		}
		picker.members = append(picker.members, readyMember{health: health})
	}
	return picker
}

// countCalls makes callCount calls, which the first lateCount members answer late.
func (p *failoverPicker) countCalls(callCount, lateCount int) []int {
	counts := make([]int, len(p.members))
	for range callCount {
		health := p.selectMember(&selection{allowsTrial: true}).health
		for index, member := range p.members {
			if member.health == health {
				counts[index]++
				health.observeAnswer(time.Now(), index < lateCount)
			}
		}
	}
	return counts
}

func TestSlowMemberGetsOnlyTrialsUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 10 * maxTrialInterval
		picker := newPicker(5, 1)
		counts := picker.countCalls(callCount, 1)
		assert.InDelta(t, callCount/maxTrialInterval, counts[0], 3)
		for _, count := range counts[1:] {
			assert.InDelta(t, callCount/4, count, callCount/100)
		}
		assert.Greater(t, picker.countCalls(callCount, 0)[0], callCount/6)
	})
}

func TestMemberThatIsSometimesLateGetsFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, lateInterval = 10_000, 10
		picker, count := newPicker(5, 0), 0
		for range callCount {
			health := picker.selectMember(&selection{allowsTrial: true}).health
			isFirst := health == picker.members[0].health
			if isFirst {
				count++
			}
			health.observeAnswer(time.Now(), isFirst && count%lateInterval == 0)
		}
		assert.Less(t, count, callCount/20)
	})
}

func TestSlowestMemberIsSkippedAmongSlowMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		picker := newPicker(5, 4)
		for range 10 {
			picker.members[0].health.observeAnswer(time.Now(), true)
		}
		for range 10 {
			assert.NotSame(t, picker.members[0].health, picker.selectMember(new(selection)).health)
		}
	})
}

func TestSlowMajorityKeepsItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		assert.Equal(t, []int{100, 100, 100, 100, 100}, newPicker(5, 3).countCalls(500, 3))
	})
}

func TestCallsPreferOwnZoneAndHedgesAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		picker := newPicker(5, 0)
		picker.zone = "a"
		for index, zone := range []string{"a", "b", "c", "a", "b"} {
			picker.members[index].health.observeProbe(time.Now(), description{memberID: uint64(index + 1), zone: zone}, true)
		}
		assert.Equal(t, []int{50, 0, 0, 50, 0}, picker.countCalls(100, 0))
		for range 10 {
			hedge := picker.selectMember(&selection{avoided: picker.members[0].health})
			assert.NotEqual(t, "a", hedge.health.getStatus(time.Now()).zone)
		}
		picker.members[0].health.observeFailure(time.Now())
		picker.members[3].health.observeFailure(time.Now())
		assert.Equal(t, []int{0, 30, 30, 0, 30}, picker.countCalls(90, 0))
	})
}

// After an outage of the store, every member has failed a call.
func TestFailedMembersShareCallsUntilProbesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		picker, now := newPicker(3, 0), time.Now()
		for index, member := range picker.members {
			member.health.observeFailure(now.Add(-minExclusionPeriod - time.Duration(index)))
		}
		assert.Equal(t, []int{10, 10, 10}, picker.countCalls(30, 0))
		picker.members[0].health.observeProbe(now, description{memberID: 1}, true)
		picker.members[1].health.observeProbe(now, description{memberID: 2}, true)
		assert.Equal(t, []int{15, 15, 0}, picker.countCalls(30, 0))
	})
}

func TestHedgesFromSilentMemberNeedNoCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exhausted, member := &hedger{shared: &callStatistics{storeDebt: maxHedgeCredit}}, newMemberHealth()
		takeCredit := func() bool {
			isSilent, _ := member.getSilence()
			return exhausted.takeCredit(write, isSilent, true)
		}
		assert.False(t, takeCredit())
		now := time.Now()
		for range slowLateCount {
			member.observeOvertaken(now, initialHedgeDelay)
		}
		assert.True(t, takeCredit())
		member.observeMessage(now.Add(time.Millisecond))
		assert.False(t, takeCredit())
	})
}

func TestNewClusterResetsHighestRevision(t *testing.T) {
	var tracker RevisionTracker
	tracker.observeResponse(&pb.PutResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: 100}})
	tracker.observeResponse(&pb.PutResponse{Header: &pb.ResponseHeader{ClusterId: 2, Revision: 3}})
	assert.EqualValues(t, 3, tracker.GetHighest())
}
