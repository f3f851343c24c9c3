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
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// After each correction by the restarted member of release 0.2, the others' date moves log time ahead by the step.
func TestRestartedMemberWritesAfterBackwardDateStep(t *testing.T) {
	t.Parallel()
	const step, correctionCount = time.Hour, 2
	c := testcluster.Start(t, testcluster.Options{
		MemberCount: 4, Faults: testcluster.NewReferenceFaults(t), UsePreviousRelease: true, Release: testtool.FeatureVersion3Release,
	})
	upgraded := c.Members[:3]
	for _, member := range upgraded {
		member.Upgrade()
	}
	// The term is log time in seconds.
	lastTerm := testassert.RequireOK(c.NewClient().Put(t.Context(), "first", ""))(t).Header.RaftTerm + uint64(correctionCount*step/time.Second)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = -step })
	for _, member := range c.Members[2:] {
		member.Stop()
		member.Restart()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 130*time.Second)
	defer cancel()
	writers, ctx := errgroup.WithContext(ctx)
	var putCount atomic.Int64
	for _, member := range slices.Repeat(upgraded, 8) {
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
