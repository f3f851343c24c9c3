package state

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxDeferredResponseBytes bounds the keys and values of one write's response.
const maxDeferredResponseBytes = 512 << 20

// DeferredResponse is the response to an applied write whose keys and values were
// too many to read during apply. History is retained for it until Release, or
// for localHoldMillis of log time.
type DeferredResponse struct {
	// operation is the command's request, and outline its response without what apply did not read.
	operation *pb.RequestOp
	outline   proto.Message
	// baseRevision precedes the command, and oldestRevision is the oldest that it reads.
	baseRevision, oldestRevision int64
	revision                     int64
	isReleased                   *atomic.Bool
	// keepsLeases is that of the query of the first attempt.
	keepsLeases bool
}

// Release lets compaction remove the history that d needs.
func (d *DeferredResponse) Release() { d.isReleased.Store(true) }

// NewTooLargeError returns the answer to a client whose response does not fit in memory.
func (d *DeferredResponse) NewTooLargeError() error {
	return newLostResponseError(d.revision, "its response is too large")
}

func newRootOperation(c *command.Command) *pb.RequestOp {
	switch c.Kind() {
	case command.KindPut:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: c.Put}}
	case command.KindDeleteRange:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: c.DeleteRange}}
	default:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: c.Txn}}
	}
}

// newDeferredResponse takes ownership of response.
func newDeferredResponse(c *command.Command, response proto.Message, baseRevision, revision int64) *DeferredResponse {
	d := &DeferredResponse{operation: newRootOperation(c), outline: response, baseRevision: baseRevision, oldestRevision: baseRevision, revision: revision}
	_ = visitOperations(d.operation, response, func(operation *pb.RequestOp, response proto.Message) error { // ReadResponse reports a mismatch.
		switch response := response.(type) {
		case *pb.PutResponse:
			response.PrevKv = nil
		case *pb.DeleteRangeResponse:
			response.PrevKvs = nil
		case *pb.RangeResponse:
			response.Count, response.More, response.Kvs = 0, false, nil
			if revision := operation.GetRequestRange().Revision; revision > 0 {
				d.oldestRevision = min(d.oldestRevision, revision)
			}
		}
		return nil
	})
	return d
}

// visitOperations visits the puts, deletions and ranges that were executed, in order, each with its response.
func visitOperations(operation *pb.RequestOp, response proto.Message, visit func(*pb.RequestOp, proto.Message) error) error {
	isMatch := false
	switch response := response.(type) {
	case *pb.PutResponse:
		isMatch = operation.GetRequestPut() != nil
	case *pb.DeleteRangeResponse:
		isMatch = operation.GetRequestDeleteRange() != nil
	case *pb.RangeResponse:
		isMatch = operation.GetRequestRange() != nil
	case *pb.TxnResponse:
		if request := operation.GetRequestTxn(); request != nil && len(selectBranch(request, response.Succeeded)) == len(response.Responses) {
			for index, nested := range selectBranch(request, response.Succeeded) {
				if err := visitOperations(nested, unwrapResponse(response.Responses[index]), visit); err != nil {
					return err
				}
			}
			return nil
		}
	}
	if !isMatch {
		// The fingerprint of a retry is a short hash, so another request can share it.
		return ErrRequestIDReused
	}
	return visit(operation, response)
}

func unwrapResponse(response *pb.ResponseOp) proto.Message {
	switch r := response.Response.(type) {
	case *pb.ResponseOp_ResponsePut:
		return r.ResponsePut
	case *pb.ResponseOp_ResponseDeleteRange:
		return r.ResponseDeleteRange
	case *pb.ResponseOp_ResponseRange:
		return r.ResponseRange
	}
	return response.GetResponseTxn()
}

// ReadResponse returns the response that apply would have built. maxBytes is as in Range.
func (m *Machine) ReadResponse(ctx context.Context, d *DeferredResponse, maxBytes int64) (proto.Message, error) {
	view, err := m.store.NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	history, err := view.ExtendHistory(d.oldestRevision)
	if err != nil {
		return nil, newLostResponseError(d.revision, "the history that its response needs was compacted")
	}
	maxBytes = min(cmp.Or(maxBytes, maxDeferredResponseBytes), maxDeferredResponseBytes)
	q := m.newReadQuery(ctx, history, maxBytes)
	changes := &overlay{Reader: q.reader, baseRevision: d.baseRevision}
	q.reader, q.isInWrite = changes, true
	q.keepsLeases = d.keepsLeases
	response := proto.Clone(d.outline)
	err = q.finishRead(visitOperations(d.operation, response, func(operation *pb.RequestOp, response proto.Message) error {
		if !q.budget.examine(lookupCost) {
			return ErrResponseTooLarge
		}
		return q.fillResponse(changes, operation, response)
	}))
	switch {
	case errors.Is(err, ErrResponseTooLarge) && maxBytes == maxDeferredResponseBytes:
		return nil, d.NewTooLargeError()
	case err != nil:
		return nil, err
	}
	return response, nil
}

// fillResponse reads what one operation returns, and then adds its changes to the overlay.
func (q *query) fillResponse(changes *overlay, operation *pb.RequestOp, response proto.Message) (err error) {
	switch response := response.(type) {
	case *pb.PutResponse:
		request := operation.GetRequestPut()
		if request.PrevKv {
			if response.PrevKv, err = changes.Get(request.Key, false); err != nil {
				return err
			} else if response.PrevKv != nil {
				q.budget.charge(response.PrevKv)
			}
		}
		return changes.addPut(request)
	case *pb.DeleteRangeResponse:
		request := operation.GetRequestDeleteRange()
		response.PrevKvs, err = q.readDeletedKeys(request)
		response.Deleted = max(response.Deleted, int64(len(response.PrevKvs))) // recoverResponse has no count.
		changes.addDeletion(request)
	case *pb.RangeResponse:
		var read *pb.RangeResponse
		read, err = q.executeRange(operation.GetRequestRange())
		response.Kvs, response.Count, response.More = read.GetKvs(), read.GetCount(), read.GetMore()
	}
	return err
}

// readDeletedKeys returns the prev_kvs of a deletion that has yet to happen in q.reader.
func (q *query) readDeletedKeys(request *pb.DeleteRangeRequest) (previous []*mvccpb.KeyValue, err error) {
	if !request.PrevKv || !q.budget.examine(getReadCost(request.RangeEnd)) {
		return nil, nil
	}
	err = q.scanForResponse(mvcc.Query{Key: request.Key, End: request.RangeEnd}, func(keyValue *mvccpb.KeyValue) bool {
		previous = append(previous, keyValue)
		return q.budget.charge(keyValue) && q.budget.examineKeyValue(keyValue)
	})
	return previous, err
}

func getReadCost(rangeEnd []byte) int64 {
	if len(rangeEnd) == 0 {
		return lookupCost
	}
	return seekCost
}
