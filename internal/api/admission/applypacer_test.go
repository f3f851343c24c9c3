package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const slowMemberIndex = 3

// newBulkLoadModel has seven members, of which one applies slowShare of applyCapacity, and no light caller.
func newBulkLoadModel(slowShare float64) *clusterModel {
	m := newClusterModel(7)
	m.maxEntryWrites, m.appliers[slowMemberIndex].capacity = 24, int(slowShare*applyCapacity)
	m.run(time.Second)
	for host := range 12 {
		m.addLoader(fmt.Sprint(host), len(m.members), 32)
	}
	m.run(10 * time.Second)
	return m
}

func (m *clusterModel) requireNoRefusal(t *testing.T) {
	for _, member := range m.members {
		for _, statistics := range member.GetStatistics() {
			require.Zero(t, statistics.RefusedCount, statistics.Resource)
		}
	}
}

// Bug 15.4.
func TestBulkLoadFollowsSlowestApplyAndWaitsEquallyOnAllMembers(t *testing.T) {
	for _, slowShare := range []float64{1, 0.9, 0.7} {
		t.Run(fmt.Sprint(slowShare), func(t *testing.T) {
			t.Parallel()
			m := newBulkLoadModel(slowShare)
			m.run(40 * time.Second)
			m.requireNoRefusal(t)
			medians := m.getMedianLatencies()
			require.Less(t, slices.Max(medians), 2*slices.Min(medians), medians)
			require.Greater(t, countPuts(m.writers...), 0.9*40*slowShare*applyCapacity)
		})
	}
}

func TestBulkLoadDoesNotWaitForFaultyMember(t *testing.T) {
	m := newBulkLoadModel(0.1)
	m.run(20 * time.Second)
	require.Greater(t, countPuts(m.writers...), 0.9*20*applyCapacity)
}

func TestBulkLoadRecoversFromPausesOfOneMember(t *testing.T) {
	m, putCount := newBulkLoadModel(1), 0.0
	for range 6 {
		m.appliers[slowMemberIndex].appliedAt = m.now.Add(time.Second)
		m.run(6 * time.Second)
		putCount += countPuts(m.writers...)
	}
	m.requireNoRefusal(t)
	require.Greater(t, putCount, 0.9*30*applyCapacity)
}

func TestPacedBulkLoadYieldsToLightWriter(t *testing.T) {
	m := newBulkLoadModel(0.7)
	light := m.addWriter("light", slowMemberIndex, 1, clientModel{rate: 200})
	m.run(3 * time.Second)
	m.run(10 * time.Second)
	require.Less(t, getP99(light.latencies), 110*time.Millisecond)
}
