package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const hashTimeout = time.Minute

func (r *Recorder) startMaintenance() {
	r.workload.repeat(r.config.HashInterval, func(ctx context.Context) {
		_ = r.recordHashes(ctx) // Members may be down. recordFinalHashes tolerates no error.
	})
	if r.config.CompactionInterval > 0 {
		r.workload.repeat(r.config.CompactionInterval, r.compactHistory)
	}
}

// compactHistory spares the revisions that a permanent watch still needs.
func (r *Recorder) compactHistory(ctx context.Context) {
	revision := r.highestRevision.Load()
	for _, watch := range r.permanentWatches {
		revision = min(revision, watch.revision.Load())
	}
	r.updateHistory(func(h *historycheck.History) { h.CompactedRevision = max(h.CompactedRevision, revision) })
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	session := drawElement(r.sessions)
	if ctx, err := r.logInAsRoot(ctx, session); err == nil {
		_, _ = session.Compact(ctx, revision) // Any outcome is legal.
	}
}

func (r *Recorder) recordFinalHashes(ctx context.Context) error {
	for {
		if err := r.recordHashes(ctx); err == nil || !sleep(ctx, retryInterval) {
			return err
		}
	}
}

func (r *Recorder) recordHashes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	revision := max(r.highestRevision.Load(), 1) // Before any response it is 0, for which each member would hash its own newest revision.
	failures := make([]error, len(r.members))
	var calls sync.WaitGroup
	for index, member := range r.members {
		calls.Go(func() {
			if err := r.recordMemberHashes(ctx, member, revision); err != nil {
				failures[index] = fmt.Errorf("hash %s: %w", member.name, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

// recordMemberHashes records the hash of the keys and, if the member stays at one
// log position around the call, the running hash of everything that it has applied.
func (r *Recorder) recordMemberHashes(ctx context.Context, member *session, revision int64) error {
	recordHash := func(scope string, value uint32) {
		r.updateHistory(func(h *historycheck.History) {
			h.Hashes = append(h.Hashes, historycheck.Hash{Endpoint: member.name, Scope: scope, Value: value})
		})
	}
	ctx, err := r.logInAsRoot(ctx, member)
	if err != nil {
		return err
	}
	maintenance := pb.NewMaintenanceClient(member.ActiveConnection())
	keys, err := maintenance.HashKV(ctx, &pb.HashKVRequest{Revision: revision})
	if err != nil {
		return err
	}
	recordHash(fmt.Sprintf("revisions %d to %d", keys.CompactRevision, revision), keys.Hash)
	before, beforeErr := maintenance.Status(ctx, &pb.StatusRequest{})
	state, stateErr := maintenance.Hash(ctx, &pb.HashRequest{})
	after, afterErr := maintenance.Status(ctx, &pb.StatusRequest{})
	if err := errors.Join(beforeErr, stateErr, afterErr); err != nil {
		return err
	}
	if before.RaftAppliedIndex == after.RaftAppliedIndex {
		recordHash(fmt.Sprintf("position %d", after.RaftAppliedIndex), state.Hash)
	}
	return nil
}
