package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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

// countOperations counts the comparisons and operations of both branches, nested ones included.
func countOperations(request *pb.TxnRequest) int64 {
	count := int64(len(request.GetCompare()))
	for _, branch := range command.GetBranches(request) {
		count += int64(len(branch))
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				count += countOperations(nested)
			}
		}
	}
	return count
}

func isLargeTxn(request *pb.TxnRequest) bool { return countOperations(request) > maxSmallTxnOperations }

// proposeWithinLimit is Backend.Propose, except that a large transaction waits for earlier ones.
func (s *Server) proposeWithinLimit(ctx context.Context, proposal command.Command) (state.Result, error) {
	if !isLargeTxn(proposal.Txn) {
		return s.backend.Propose(ctx, proposal)
	}
	count := min(countOperations(proposal.Txn), maxProposedOperations)
	if err := s.proposedOperations.Acquire(ctx, count); err != nil {
		return state.Result{}, err
	}
	defer s.proposedOperations.Release(count)
	// A cancelled call's command stays in the log, so it keeps its share until it is applied or times out.
	return s.backend.Propose(s.abortCtx, proposal)
}

// proposeLargeTxn is the rest of a write whose command is a large transaction.
func (w *asyncWrite) proposeLargeTxn() {
	if result, err := w.server.proposeWithinLimit(w.Context, w.proposal); err != nil {
		w.finish(nil, err)
	} else {
		w.completeAndFinish(result)
	}
}
