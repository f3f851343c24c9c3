package state

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// getReturnedRange returns the read that the response to one operation holds, or nil. At most one argument is set.
func getReturnedRange(put *pb.PutRequest, deletion *pb.DeleteRangeRequest, read *pb.RangeRequest) *pb.RangeRequest {
	switch {
	case put.GetPrevKv():
		return &pb.RangeRequest{Key: put.Key}
	case deletion.GetPrevKv():
		return &pb.RangeRequest{Key: deletion.Key, RangeEnd: deletion.RangeEnd}
	case read.GetCountOnly():
		return nil
	}
	return read
}

// appendReturnedRanges appends the reads that the response to c may hold, from all branches.
func appendReturnedRanges(ranges []*pb.RangeRequest, c *command.Command) []*pb.RangeRequest {
	if read := getReturnedRange(c.Put, c.DeleteRange, nil); read != nil {
		return append(ranges, read)
	}
	for _, branch := range command.GetBranches(c.Txn) {
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				ranges = appendReturnedRanges(ranges, &command.Command{Txn: nested})
			} else if read := getReturnedRange(operation.GetRequestPut(), operation.GetRequestDeleteRange(), operation.GetRequestRange()); read != nil {
				ranges = append(ranges, read)
			}
		}
	}
	return ranges
}

// MayExceedResponseSize reports, without a read, whether CheckResponseSize could fail.
func (m *Machine) MayExceedResponseSize(c *command.Command, maxBytes int64) bool {
	stats, byteCount := m.store.Stats(), int64(0)
	for _, read := range appendReturnedRanges(nil, c) {
		bound := stats.LiveBytes + keyValueOverhead*stats.KeyCount
		if read.Revision > 0 {
			bound += keyValueOverhead * stats.HistoryBytes
		}
		if len(read.RangeEnd) == 0 {
			bound = min(bound, command.MaxRequestBytesLimit)
		} else if read.Limit > 0 && read.Limit < bound/command.MaxRequestBytesLimit {
			bound = min(bound, 2*read.Limit*command.MaxRequestBytesLimit) // A sort holds twice the limit.
		}
		if byteCount += bound; byteCount > min(maxBytes, maxDeferredResponseBytes) {
			return true
		}
	}
	return false
}

// CheckResponseSize returns ErrResponseTooLarge if ReadResponse would fail for c, were it applied
// now. It leaves every other refusal to apply.
func (m *Machine) CheckResponseSize(ctx context.Context, c *command.Command, maxBytes int64) error {
	err := m.executeOnView(ctx, c, min(maxBytes, maxDeferredResponseBytes), noKeyLimit, func(operation *pb.RequestOp) *pb.RequestOp { return operation })
	if errors.Is(err, ErrResponseTooLarge) || errors.Is(err, mvcc.ErrStorage) || errors.Is(err, mvcc.ErrClosed) {
		return err
	}
	return ctx.Err()
}

// executeOnView reads what the response to c would hold, were it applied now, with each operation passed through convert.
func (m *Machine) executeOnView(ctx context.Context, c *command.Command, maxBytes, keyLimit int64, convert func(*pb.RequestOp) *pb.RequestOp) error {
	view, err := m.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	q, permissions := m.newReadQuery(ctx, view, maxBytes), m.Auth()
	q.budget.keyLimit = keyLimit
	var operations []*pb.RequestOp
	err = q.visitChosenOperations(newRootOperation(c), func(key, end []byte) error { return permissions.CheckRead(c.Identity, key, end) },
		func(operation *pb.RequestOp) { operations = append(operations, operation) })
	prefetcher, prefetchedCount := m.newOperationPrefetcher(view, c.Identity), 0
	changes := &overlay{Reader: q.reader, baseRevision: view.Stats().Revision}
	q.reader = changes
	for index := 0; index < len(operations) && err == nil && q.budget.examine(lookupCost); index++ {
		if index == prefetchedCount {
			prefetchedCount += prefetcher.startFetches(operations[index:])
		}
		err = q.fillResponse(changes, convert(operations[index]), newOperationResponse(operations[index]))
	}
	return q.finishRead(err)
}

// visitChosenOperations visits the puts, deletions and ranges that operation would execute, up to the first denied read.
func (q *query) visitChosenOperations(operation *pb.RequestOp, checkRead func(key, end []byte) error, visit func(*pb.RequestOp)) (err error) {
	request := operation.GetRequestTxn()
	if request == nil {
		if read := cmp.Or(operation.GetRequestRange(), getReturnedRange(operation.GetRequestPut(), operation.GetRequestDeleteRange(), nil)); read != nil {
			err = checkRead(read.Key, read.RangeEnd)
		}
		visit(operation)
		return err
	}
	succeeded := true
	for index := 0; index < len(request.Compare) && succeeded && err == nil; index++ {
		compare := request.Compare[index]
		if err = checkRead(compare.Key, compare.RangeEnd); err == nil {
			succeeded, err = q.evaluateCompare(compare)
		}
	}
	for _, nested := range selectBranch(request, succeeded) {
		if err == nil {
			err = q.visitChosenOperations(nested, checkRead, visit)
		}
	}
	return err
}

func newOperationResponse(operation *pb.RequestOp) proto.Message {
	switch {
	case operation.GetRequestPut() != nil:
		return &pb.PutResponse{}
	case operation.GetRequestDeleteRange() != nil:
		return &pb.DeleteRangeResponse{}
	}
	return &pb.RangeResponse{}
}
