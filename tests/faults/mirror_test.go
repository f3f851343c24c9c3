package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var mirrorsLog = flag.Bool("mirror", false, "keep the log of each cluster in two log stores")

// listMirrorFaults returns faults that each end the mirror in bucket.
func listMirrorFaults(bucket string) []fault {
	return []fault{
		{"lose a zone with its log store", func(f *fixture, target *member, others []*member) {
			target.Wipe()
			f.runWithoutLogStore(bucket, func() {
				require.NoError(f.t, f.store.EmptyBucket(f.t.Context(), bucket))
				f.waitForWrites(others...)
			})
			f.startMembers(target)
		}},
		{"empty a log store", func(f *fixture, _ *member, _ []*member) {
			require.NoError(f.t, f.store.EmptyBucket(f.t.Context(), bucket))
		}},
		{"fail over while a member is paused", func(f *fixture, target *member, others []*member) {
			f.CutFromPeers(target)
			defer f.HealPeerLinks()
			f.runWhilePaused([]*member{target}, func() { f.runWithoutLogStore(bucket, func() { f.waitForWrites(others...) }) })
			f.waitForWrites(target)
		}},
		{"lose a log store and all members", func(f *fixture, _ *member, _ []*member) {
			applyToAll(f.Members, (*member).Kill)
			applyToAll(f.Members, (*member).Wipe)
			require.NoError(f.t, f.store.EmptyBucket(f.t.Context(), bucket))
			f.startMembers(f.Members...)
		}},
	}
}

// runWithoutLogStore calls run once the last chain has failed over from bucket, which is unreachable meanwhile.
func (f *fixture) runWithoutLogStore(bucket string, run func()) {
	f.runWithStoreFaults(func(faults *devstore.Faults) {
		faults.Buckets = map[string]*devstore.Faults{bucket: {Outages: map[string]devstore.Failure{devstore.AllClients: DrawFailure()}}}
	}, func() {
		f.waitForFailover(f.readLastChain())
		run()
	})
}

// readLastChain returns the first segment of the chain that the newest route names.
func (f *fixture) readLastChain() (firstSegment int) {
	for _, object := range testassert.RequireOK(f.bucket.List(f.t.Context(), "routes/", 1))(f.t) {
		var chain cluster.Chain
		require.NoError(f.t, json.Unmarshal(testassert.RequireOK(f.bucket.Get(f.t.Context(), object.Key))(f.t), &chain))
		firstSegment = int(chain.FirstSegment)
	}
	return firstSegment
}

func (f *fixture) hasSurvivor(firstSegment int) bool {
	return len(testassert.RequireOK(f.bucket.List(f.t.Context(), fmt.Sprintf("survivors/%020d", firstSegment), 1))(f.t)) > 0
}

func (f *fixture) waitForFailover(firstSegment int) {
	testassert.WaitUntil(f.t, "the log fails over", func() bool { return f.hasSurvivor(firstSegment) })
}

// waitForRedundancy returns the last chain once it is mirrored and all earlier ones are truncated. A stall of the test's store can end a mirror too.
func (f *fixture) waitForRedundancy() (firstSegment int) {
	testassert.WaitUntil(f.t, "the log is redundant", func() bool {
		firstSegment = f.readLastChain()
		return f.getLastNumber("retired/") >= firstSegment-1 && !f.hasSurvivor(firstSegment)
	})
	return firstSegment
}

// TestMirroredLog loses each log store in turn, so the second fault also needs the redundancy to have returned.
func TestMirroredLog(t *testing.T) {
	t.Parallel()
	for _, faultIndexes := range [][2]int{{0, 1}, {1, 0}, {2, 3}, {3, 2}} {
		t.Run(fmt.Sprint(faultIndexes), func(t *testing.T) {
			t.Parallel()
			f := startFixtureWith(t, testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, IsMirrored: true}, 150, historycheck.Keys)
			defer f.checkHistory()
			f.waitForWrites(f.Members...)
			for index, bucket := range devcluster.LogBuckets {
				firstSegment := f.waitForRedundancy()
				f.runFaultOnMembers(listMirrorFaults(bucket)[faultIndexes[index]], []int{index, 1 - index, 2})
				f.waitForFailover(firstSegment)
			}
			f.waitForWrites(f.Members...)
		})
	}
}
