package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// This file has the faults of log stores that refuse only some requests, are being deleted, or have had another cluster.

const (
	// deletionPageSize keys are listed together, and deleted at most maxDeletionPause apart.
	deletionPageSize = 20
	maxDeletionPause = 400 * time.Millisecond
	// lateMutationTimeout bounds how long after the replacement of its marker a process may send a mutation to a bucket, by its own clock.
	lateMutationTimeout = 10 * time.Second
)

func listReuseFaults() []fault {
	return []fault{
		{name: "log store refuses some requests", inject: injectLogStorePolicy},
		{name: "slow deletion of a log store", inject: injectSlowDeletion},
		{name: "another cluster uses a log store", inject: injectLogStoreReuse},
		{name: "late PUT of another cluster in the tail", inject: injectStrayInTail},
	}
}

func injectLogStorePolicy(w *simulatedCluster, _ *member, wait func()) {
	b, maxBytes := w.chooseLogBucket(), chooseOne(w.Random, 60, 200)
	refusal := chooseOne(w.Random, objectstore.ErrFull, objectstore.ErrTooLarge)
	b.Policy = chooseOne[simstore.Policy](w.Random,
		func(_ simstore.Operation, key string, bodyBytes int) error {
			if bodyBytes > maxBytes && key != cluster.IdentityKey {
				return refusal
			}
			return nil
		},
		func(operation simstore.Operation, key string, _ int) error {
			if _, exists := b.Lookup(key); operation == simstore.OperationList || operation == simstore.OperationGet && !exists {
				return objectstore.ErrAccessDenied
			}
			return nil
		},
		func(_ simstore.Operation, key string, _ int) error {
			if objectstore.IsSelfTestKey(key) {
				return objectstore.ErrAccessDenied
			}
			return nil
		})
	wait()
	b.Policy = nil
}

// injectSlowDeletion makes one pass in key order, as `aws s3 rm --recursive` does. It must find nothing of a new chain.
func injectSlowDeletion(w *simulatedCluster, _ *member, _ func()) {
	b := chooseOne(w.Random, w.logBuckets...)
	if b.isInUse || !w.chains.isRedundant(b) {
		return
	}
	b.isInUse = true
	defer func() { b.isInUse = false }()
	w.chains.removeObjects(b, "mirror: slow deletion", []string{cluster.IdentityKey})
	pause := w.DrawDuration(0, maxDeletionPause)
	for lastKey := cluster.IdentityKey; ; {
		page := slices.DeleteFunc(b.ListKeys(""), func(key string) bool { return key <= lastKey })
		if len(page) == 0 {
			return
		}
		for _, lastKey = range page[:min(len(page), deletionPageSize)] {
			_ = w.Sleep(context.Background(), pause) // The context never ends.
			if _, hasMarker := b.Lookup(cluster.IdentityKey); hasMarker {
				w.failf(propertyRedundancy, "%s has a new marker while it is being deleted", b.url)
			}
			b.removeSilently(lastKey)
		}
	}
}

// injectLogStoreReuse lends an emptied bucket to another cluster.
func injectLogStoreReuse(w *simulatedCluster, _ *member, wait func()) {
	b := chooseOne(w.Random, w.logBuckets...)
	if !w.chains.emptyIfRedundant(b) {
		return
	}
	w.recorder.addCount("mirror: bucket of another cluster", 1)
	b.Set(cluster.IdentityKey, cluster.LogMarker{ClusterID: w.identity.ClusterID + 1, StoreURL: "s3://other", BucketID: 1}.Encode())
	b.isInUse, b.reusedAt = true, map[*process]time.Duration{}
	for _, p := range w.startedProcesses {
		b.reusedAt[p] = p.Now()
	}
	wait()
	wait()
	b.isInUse, b.reusedAt = false, nil
	w.chains.removeObjects(b, "mirror: bucket emptied", b.ListKeys(""))
}

// checkRequestToReusedBucket fails a mutation of an entry by a process that has started, or should have checked the marker, since the reuse.
func (b *logBucket) checkRequestToReusedBucket(p *process, operation simstore.Operation, key string) {
	if _, isEntry := logformat.ParseKey(key); b.reusedAt == nil || !isEntry || operation == simstore.OperationGet {
		return
	}
	if reusedAt, wasRunning := b.reusedAt[p]; !wasRunning || p.Now()-reusedAt > lateMutationTimeout {
		p.simulatedCluster.failf(propertyDurability, "%s sends a %v of %s to %s, which belongs to another cluster", p.name, operation, key, b.url)
	}
}

// injectStrayInTail takes a position just above the log.
func injectStrayInTail(w *simulatedCluster, _ *member, _ func()) {
	position := w.oracle.reference.getPosition() + 2 + w.Random.Uint64N(8)
	segment := position / w.scenario.SegmentSize
	chain := w.chains.findChain(segment)
	if segment > w.chains.lastSegment || chain.survivor.URL != "" || w.chains.countIntactCopies(chain, nil) < 2 {
		return
	}
	tail, key := w.getLogBucket(chain.Tail.URL), logformat.FormatKey(position)
	if _, isOccupied := tail.Lookup(key); isOccupied {
		return
	}
	w.recorder.addCount("mirror: stray in the tail", 1)
	stray, onMutation := logformat.EncodeEntry(logformat.Entry{Position: position}, w.identity.ClusterID+1), tail.OnMutation
	chain.tailStrays[position], w.chains.hasStray, tail.OnMutation = stray, true, nil
	tail.Set(key, stray)
	tail.OnMutation = onMutation
}
