package state

import (
	"bytes"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// Apply cannot give up on a value, so all later writes and renewals would wait for one that the store does not deliver.
// A partial database therefore fetches the values of a write before its proposal, when the write can still fail alone.

const (
	// The margin allows for the differences between a read through an overlay and apply.
	proposalWorkFactor = 2
	// maxProbeKeys bounds the search for a remote value in the ranges of one command.
	maxProbeKeys = 16 * maxInlineKeys
)

// MayFetchValues reports whether ListProposalValues may find any.
func (m *Machine) MayFetchValues(c *command.Command) bool {
	return m.store.IsPartial() && (c.Txn != nil || c.Compact != nil || c.Put.GetIgnoreValue() || c.Put.GetPrevKv() || c.DeleteRange.GetPrevKv())
}

// ListProposalValues lists the remote values of single keys that c would read now. If c may read others, in a range
// or after a concurrent write, it lists one of those too, whose fetch shows that the store delivers, and sets needsExecution.
func (m *Machine) ListProposalValues(c *command.Command) (list *mvcc.FetchList, needsExecution bool) {
	list = m.listValues(func(p *valuePrefetcher) {
		p.skipsRanges = true
		p.prefetchCommand(c, true)
		search := valueSearch{valuePrefetcher: p, initialCount: p.list.Len(), remainingKeys: maxProbeKeys}
		search.searchOperation(newRootOperation(c), nil)
		needsExecution = search.isFinished()
	})
	return list, needsExecution
}

// ReadProposalValues executes c on a view, within the limits of apply, and so makes local all that apply would read now.
// It returns mvcc.ErrValueUnavailable or the error of ctx, and leaves every other refusal to apply.
func (m *Machine) ReadProposalValues(ctx context.Context, c *command.Command) error {
	err := m.executeOnView(ctx, c, proposalWorkFactor*maxStoredResponseBytes, proposalWorkFactor*maxInlineKeys, raiseLimit)
	if errors.Is(err, mvcc.ErrValueUnavailable) {
		return err
	}
	return ctx.Err()
}

// raiseLimit returns operation with the limit of getAppliedLimit.
func raiseLimit(operation *pb.RequestOp) *pb.RequestOp {
	if operation.GetRequestRange().GetLimit() <= 0 {
		return operation
	}
	request := proto.CloneOf(operation.GetRequestRange())
	request.Limit = getAppliedLimit(request)
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// valueSearch adds to the list the first further remote value that a command may read in any state.
type valueSearch struct {
	*valuePrefetcher
	initialCount, remainingKeys int
}

func (s *valueSearch) isFinished() bool { return s.list.Len() > s.initialCount || s.remainingKeys <= 0 }

func (s *valueSearch) searchKeys(keys mvcc.Query) {
	if !s.isFinished() && s.canRead(keys.Key, keys.End) {
		s.view.AddValues(&s.list, keys, func(int64) bool {
			s.remainingKeys--
			return !s.isFinished()
		})
	}
}

// searchOperation skips the newest version of writtenKey, unless that is nil.
func (s *valueSearch) searchOperation(operation *pb.RequestOp, writtenKey []byte) {
	var keys mvcc.Query
	switch put, deletion, read := operation.GetRequestPut(), operation.GetRequestDeleteRange(), operation.GetRequestRange(); {
	case put.GetPrevKv() || put.GetIgnoreValue():
		keys = mvcc.Query{Key: put.Key}
	case deletion.GetPrevKv():
		keys = mvcc.Query{Key: deletion.Key, End: deletion.RangeEnd}
	case returnsStoredValues(read):
		keys = newStoreQuery(read)
	default:
		s.searchTxn(operation.GetRequestTxn())
		return
	}
	if writtenKey == nil || len(keys.End) != 0 || keys.Revision > 0 || !bytes.Equal(keys.Key, writtenKey) {
		s.searchKeys(keys)
	}
}

// searchTxn knows that the other branch of a single comparison runs only after a write of its key.
// So a compare-and-swap fetches nothing for the value that it reads after a failure.
func (s *valueSearch) searchTxn(request *pb.TxnRequest) {
	var comparedKey []byte
	for _, compare := range request.GetCompare() {
		if needsValue(compare) {
			s.searchKeys(mvcc.Query{Key: compare.Key, End: compare.RangeEnd})
		} else if len(request.Compare) == 1 && len(compare.RangeEnd) == 0 {
			comparedKey = compare.Key // prefetchTxn has listed it if the present branch reads it.
		}
	}
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			s.searchOperation(operation, comparedKey)
		}
	}
}
