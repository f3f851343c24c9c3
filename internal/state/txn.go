package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// executeTxn decides every comparison, nested ones included, and checks every
// chosen operation against the initial state. Only then does it write, so the
// transaction is atomic. writer is nil for a read-only transaction.
func (q *query) executeTxn(request *pb.TxnRequest, writer *applier) (*pb.TxnResponse, error) {
	q.path = q.path[:0]
	if err := q.planTxn(request, writer); err != nil {
		return nil, err
	}
	path := q.path
	response, err := q.executeBranch(request, &path, writer)
	if response != nil {
		response.Header.Revision = q.reader.Stats().Revision
	}
	return response, err
}

func selectBranch(request *pb.TxnRequest, succeeded bool) []*pb.RequestOp {
	if succeeded {
		return request.Success
	}
	return request.Failure
}

// planTxn appends the decisions to q.path, in preorder.
func (q *query) planTxn(request *pb.TxnRequest, writer *applier) error {
	succeeded := true
	var err error
	for i := 0; succeeded && i < len(request.Compare); i++ {
		if succeeded, err = q.evaluateCompare(request.Compare[i]); err != nil {
			return err
		}
	}
	q.path = append(q.path, succeeded)
	for _, operation := range selectBranch(request, succeeded) {
		switch o := operation.Request.(type) {
		case *pb.RequestOp_RequestRange:
			if err = q.checkTxnRevision(o.RequestRange.Revision); err == nil {
				err = q.meter.reserve(work{keys: outlineCost})
			}
		case *pb.RequestOp_RequestPut:
			err = writer.checkPut(o.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			err = writer.checkDeleteRange(o.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			if err = q.meter.reserve(work{keys: outlineCost}); err == nil {
				err = q.planTxn(o.RequestTxn, writer)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkTxnRevision follows etcd, where a negative revision means the current
// one in a Range but counts as compacted in a Txn.
func (q *query) checkTxnRevision(revision int64) error {
	if revision == 0 {
		return nil
	}
	if revision < q.reader.Stats().CompactedRevision {
		return mvcc.ErrCompacted
	}
	return q.reader.CheckRevision(revision)
}

// executeBranch consumes the decisions of request from path.
func (q *query) executeBranch(request *pb.TxnRequest, path *[]bool, writer *applier) (*pb.TxnResponse, error) {
	succeeded := (*path)[0]
	*path = (*path)[1:]
	branch := selectBranch(request, succeeded)
	var response *pb.TxnResponse
	if q.budget.needsResponse() {
		response = &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: succeeded, Responses: make([]*pb.ResponseOp, len(branch))}
	}
	prefetchedCount := 0
	for i, operation := range branch {
		if i == prefetchedCount && !q.budget.isExceeded() { // Beyond its budget, a read skips its operations.
			prefetchedCount += q.prefetcher.startFetches(branch[i:])
		}
		result, err := q.executeOperation(operation, path, writer)
		if err != nil {
			return nil, err
		}
		if response != nil {
			response.Responses[i] = result
		}
	}
	return response, nil
}

// executeOperation returns a nil response if nobody needs it.
func (q *query) executeOperation(operation *pb.RequestOp, path *[]bool, writer *applier) (*pb.ResponseOp, error) {
	switch o := operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		response, err := q.executeRange(o.RequestRange)
		if response == nil {
			return nil, err
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}, nil
	case *pb.RequestOp_RequestPut:
		response, err := writer.executePut(o.RequestPut)
		if response == nil {
			return nil, err
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: response}}, nil
	case *pb.RequestOp_RequestDeleteRange:
		response, err := writer.executeDeleteRange(o.RequestDeleteRange)
		if response == nil {
			return nil, err
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}, nil
	default:
		response, err := q.executeBranch(operation.GetRequestTxn(), path, writer)
		if response == nil {
			return nil, err
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: response}}, nil
	}
}
