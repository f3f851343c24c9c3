package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
)

func TestLeaseLimitIsThatOfTheSmallestLiveMember(t *testing.T) {
	now := time.Now()
	newRecord := func(id uint64, age time.Duration, statistic string, value float64) registry.Record {
		return registry.Record{Member: registry.Member{ID: id}, WrittenAt: now.Add(-age), Statistics: map[string]float64{statistic: value}}
	}
	for name, test := range map[string]struct {
		record   registry.Record
		expected int64
	}{
		"smaller":          {newRecord(2, 0, leaseLimitStatistic, 1000), 1000},
		"larger":           {newRecord(2, 0, leaseLimitStatistic, 2e6), 1e6},
		"release 0.1.2":    {newRecord(2, 0, "other", 1), 1e6},
		"dead":             {newRecord(2, time.Hour, leaseLimitStatistic, 1000), 1e6},
		"previous process": {newRecord(1, 0, leaseLimitStatistic, 1000), 1e6},
	} {
		require.Equal(t, test.expected, selectLeaseLimit(1e6, []registry.Record{test.record}, 1, now), name)
	}
}

func TestExcessOfLeasesNamesTheMemoryThatTheyNeed(t *testing.T) {
	require.ErrorContains(t, addLeaseMemoryAdvice(fmt.Errorf("open: %w", &state.LeaseCountError{LeaseCount: 600_000})), "give it 1024 MiB")
}
