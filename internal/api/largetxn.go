package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// maxSmallTxnOperations is the size of the largest transaction that is not nested, unless a setting allows more.
	maxSmallTxnOperations = 3 * command.MaxTxnOperations
	// maxProposedOperations bounds the operations of the larger ones that a member has in the log at once.
	// Every member decodes them, at 0.4 µs each, even if apply then defers them.
	maxProposedOperations = 16 << 10
)

func isLargeTxn(request *pb.TxnRequest) bool {
	return command.CountOperations(request) > maxSmallTxnOperations
}

// proposeWithinLimit is Backend.Propose, except that a large transaction waits for earlier ones,
// and that a write whose batch has expired early counts as deferred.
func (s *Server) proposeWithinLimit(ctx context.Context, proposal command.Command, acceptedAt time.Time) (state.Result, error) {
	if isLargeTxn(proposal.Txn) {
		count := min(command.CountOperations(proposal.Txn), maxProposedOperations)
		if err := s.acquireOperations(ctx, count, acceptedAt); err != nil {
			return state.Result{}, err
		}
		defer s.proposedOperations.Release(count)
		// A cancelled call's command stays in the log, so it keeps its share until it is applied or times out.
		ctx = s.abortCtx
	}
	if err := s.recordDelay(&proposal, acceptedAt); err != nil {
		return state.Result{}, err
	}
	result, err := s.backend.Propose(ctx, proposal)
	if errors.Is(err, replica.ErrBatchExpired) {
		return state.Result{Err: state.ErrDeferred}, nil
	}
	return result, err
}

// acquireOperations times out at the end of writeLifetime, or once the store is unreachable.
func (s *Server) acquireOperations(ctx context.Context, count int64, acceptedAt time.Time) error {
	waitCtx, cancel := context.WithDeadline(ctx, acceptedAt.Add(writeLifetime))
	defer cancel()
	defer context.AfterFunc(*s.leaderCtx.Load(), cancel)()
	if s.proposedOperations.Acquire(waitCtx, count) != nil {
		return cmp.Or(ctx.Err(), rpctypes.ErrGRPCTimeout)
	}
	return nil
}

// proposeLargeTxn is the rest of a write whose command is a large transaction.
func (w *asyncWrite) proposeLargeTxn() {
	if result, err := w.server.proposeWithinLimit(w.Context, w.proposal, w.startedAt); err != nil {
		w.finish(nil, err)
	} else {
		w.completeAndFinish(result)
	}
}
