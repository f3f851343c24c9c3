package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func newPicker(memberCount, slowCount int) *failoverPicker {
	picker := new(failoverPicker)
	for index := range memberCount {
		health := new(memberHealth)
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
		health := p.selectMember(new(selection)).health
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
	const callCount = 10 * maxTrialInterval
	picker := newPicker(5, 1)
	counts := picker.countCalls(callCount, 1)
	assert.InDelta(t, callCount/maxTrialInterval, counts[0], 3)
	for _, count := range counts[1:] {
		assert.InDelta(t, callCount/4, count, callCount/100)
	}
	assert.Greater(t, picker.countCalls(callCount, 0)[0], callCount/6)
}

func TestSlowMajorityKeepsItsShare(t *testing.T) {
	assert.Equal(t, []int{100, 100, 100, 100, 100}, newPicker(5, 3).countCalls(500, 3))
}
