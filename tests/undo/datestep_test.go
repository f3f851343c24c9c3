package undo_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// After each correction by the restarted member, the others' date moves log time ahead by the step.
func TestRestartedMemberWritesAfterBackwardDateStep(t *testing.T) {
	t.Parallel()
	const step, correctionCount = time.Hour, 2
	c := testcluster.Start(t, testcluster.Options{MemberCount: 3, Faults: testcluster.NewReferenceFaults(t)})
	// The term is log time in seconds.
	lastTerm := testassert.RequireOK(c.NewClient().Put(t.Context(), "first", ""))(t).Header.RaftTerm + uint64(correctionCount*step/time.Second)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = -step })
	c.Members[2].Stop()
	c.Members[2].Restart()
	ctx, cancel := context.WithTimeout(t.Context(), 130*time.Second)
	defer cancel()
	writers, ctx := errgroup.WithContext(ctx)
	var putCount atomic.Int64
	for _, member := range slices.Repeat(c.Members, 8) {
		client := member.NewClient()
		writers.Go(func() error {
			for {
				response, err := client.Put(ctx, "key", "")
				if putCount.Add(1); err != nil || response.Header.RaftTerm >= lastTerm {
					return err
				}
			}
		})
	}
	require.NoError(t, writers.Wait())
	require.Equal(t, putCount.Load(), testassert.RequireOK(c.NewClient().Get(t.Context(), "key"))(t).Kvs[0].Version)
}
