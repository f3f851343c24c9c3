package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestOnlyLiveReadyMembersCountAsLagging(t *testing.T) {
	now, lagging := time.Unix(1_800_000_000, 0), registry.Progress{IsReady: true, IsLagging: true}
	assert.True(t, isLagging(registry.Record{Progress: lagging, WrittenAt: now}, now))
	for _, record := range []registry.Record{
		{Progress: lagging, WrittenAt: now, IsStopped: true},
		{Progress: lagging, WrittenAt: now.Add(-2 * time.Minute)},
		{Progress: registry.Progress{IsLagging: true}, WrittenAt: now},
		{Progress: registry.Progress{IsReady: true}, WrittenAt: now},
	} {
		assert.False(t, isLagging(record, now), "%+v", record)
	}
}

func TestOnlyALaggingMajorityOfOthersDelaysOwnLeases(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	// The first mark is the member's own.
	for name, test := range map[string]struct {
		marks    []bool
		expected bool
	}{
		"two of three":            {[]bool{false, true, true}, true},
		"three of five":           {[]bool{false, true, true, true, false}, true},
		"none":                    {[]bool{false, false, false}, false},
		"one of two":              {[]bool{false, true}, false},
		"two of four":             {[]bool{false, false, true, true}, false},
		"two of five":             {[]bool{false, false, false, true, true}, false},
		"all, as on a slow store": {[]bool{true, true, true}, false},
	} {
		var records []registry.Record
		for index, mark := range test.marks {
			// The heartbeats of an idle cluster are 30 s apart.
			records = append(records, registry.Record{
				Member: registry.Member{ID: uint64(index + 1)}, Progress: registry.Progress{IsReady: true, IsLagging: mark}, WrittenAt: now.Add(-30 * time.Second),
			})
		}
		expected := lease.Lags{IsAnyLagging: slices.Contains(test.marks, true), IsMajorityCutOff: test.expected}
		assert.Equal(t, expected, summarizeLags(records, 1, 1, now), name)
		assert.False(t, summarizeLags(records, 1, len(records), now).IsMajorityCutOff, name)
	}
}
