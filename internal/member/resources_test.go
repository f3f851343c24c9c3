package member

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

func TestReopenDelayDoublesUntilAGenerationIsStable(t *testing.T) {
	var backoff reopenBackoff
	now := time.Now()
	for expected := minReopenDelay; expected < 4*maxReopenDelay; expected *= 2 {
		require.Equal(t, min(expected, maxReopenDelay), backoff.getNextDelay(now))
		now = backoff.reopenedAt.Add(10 * time.Second)
	}
	require.Equal(t, minReopenDelay, backoff.getNextDelay(now.Add(stableDuration)))
}

func TestContradictionOnFullDiskStopsTheMember(t *testing.T) {
	cause := errors.Join(&objectstore.ContradictionError{Key: "log/1"}, syscall.ENOSPC)
	require.Equal(t, cause, new(member).waitToReopen(t.Context(), new(reopenBackoff), cause))
}

func TestHeapLimitStaysBetweenTheCachesAndTheBudget(t *testing.T) {
	for _, memory := range []budget.Memory{
		budget.DivideMemory(256<<20, 0), budget.DivideMemory(2<<30, 0), budget.DivideMemory(2<<30, 4<<30), budget.DivideMemory(64<<30, 32<<30),
	} {
		heapCacheBytes := mvcc.GetHeapCacheSize(memory.CacheBytes)
		require.Greater(t, selectHeapLimit(memory, 0, 0), heapCacheBytes)
		require.LessOrEqual(t, selectHeapLimit(memory, 1<<40, 0)+memory.CacheBytes-heapCacheBytes, memory.ProcessBytes)
	}
}

func TestOnlyServingPeersWithSpacePreventTheDiskAlarm(t *testing.T) {
	const ownID, pastPosition = 1, 100
	now := time.Now()
	for name, modify := range map[string]func(*registry.Record){
		"unchanged": func(*registry.Record) {},
		"own":       func(r *registry.Record) { r.ID = ownID },
		"short":     func(r *registry.Record) { r.IsDiskShort = true },
		"restoring": func(r *registry.Record) { r.IsReady = false },
		"stopped":   func(r *registry.Record) { r.IsStopped = true },
		"crashed":   func(r *registry.Record) { r.AppliedPosition-- },
	} {
		record := registry.Record{Member: registry.Member{ID: 2}, Progress: registry.Progress{IsReady: true, AppliedPosition: pastPosition}, WrittenAt: now}
		modify(&record)
		require.Equal(t, name == "unchanged", hasPeerWithSpace([]registry.Record{record}, ownID, now, pastPosition), name)
	}
}
