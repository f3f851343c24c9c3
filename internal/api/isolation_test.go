package api

import (
	"hash/maphash"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsolationNeedsTheLossOfTheStoreAndOfMostPeers(t *testing.T) {
	type phase struct {
		duration         time.Duration
		isStoreReachable bool
		groupSize        int
	}
	healthy := phase{time.Minute, true, 7}
	for name, test := range map[string]struct {
		phases   []phase
		expected bool
	}{
		"a zone is cut off":               {[]phase{healthy, {time.Second, true, 3}, {time.Hour, false, 3}}, true},
		"the peers are lost in an outage": {[]phase{healthy, {time.Hour, false, 7}, {time.Second, false, 1}}, true},
		"an outage":                       {[]phase{healthy, {time.Hour, false, 7}}, false},
		"an outage without a zone":        {[]phase{healthy, {time.Hour, false, 4}}, false},
		"the peers alone are lost":        {[]phase{healthy, {time.Second, true, 1}}, false},
		"an outage long after that":       {[]phase{healthy, {2*linkedPeerMemory + time.Second, true, 1}, {time.Hour, false, 1}}, false},
		"an outage of a single member":    {[]phase{{time.Minute, true, 1}, {time.Hour, false, 1}}, false},
		"a short dip in an outage":        {[]phase{healthy, {time.Minute, false, 7}, {minIsolation / 2, false, 1}}, false},
		"the peers return":                {[]phase{healthy, {time.Minute, false, 1}, {monitorInterval, false, 7}}, false},
		"the store returns":               {[]phase{healthy, {time.Minute, false, 1}, {monitorInterval, true, 1}}, false},
	} {
		var detector isolationDetector
		now, isIsolated := time.Now(), false
		for _, phase := range test.phases {
			for end := now.Add(phase.duration); now.Before(end); now = now.Add(monitorInterval) {
				isIsolated = detector.observeSample(now, phase.isStoreReachable, phase.groupSize)
			}
		}
		require.Equal(t, test.expected, isIsolated, name)
	}
}

func TestCallIsRefusedUntilItKeepsReturning(t *testing.T) {
	now := time.Now()
	table, key := &refusalTable{seed: maphash.MakeSeed(), createdAt: now}, callKey{window: callRetryWindow}
	for range 2 * maxRefusalCount {
		now = now.Add(2 * callRetryWindow)
		require.True(t, table.addRefusal(now, key), "each is a new call")
	}
	for range maxRefusalCount - 1 {
		require.True(t, table.addRefusal(now, key))
	}
	require.False(t, table.addRefusal(now, key))
	require.True(t, table.addRefusal(now, key))
}
