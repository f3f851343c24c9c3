package state

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/mvcc"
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
			err = q.checkTxnRevision(o.RequestRange.Revision)
		case *pb.RequestOp_RequestPut:
			err = writer.checkPut(o.RequestPut)
		case *pb.RequestOp_RequestTxn:
			err = q.planTxn(o.RequestTxn, writer)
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
	if !q.budget.isExceeded() {
		response = &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: succeeded, Responses: make([]*pb.ResponseOp, len(branch))}
	}
	for i, operation := range branch {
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

// executeOperation returns a nil response once the budget is exceeded.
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

// evaluateCompare reports whether compare holds for every key in its range.
func (q *query) evaluateCompare(compare *pb.Compare) (bool, error) {
	keysOnly := compare.Target != pb.Compare_VALUE
	if len(compare.RangeEnd) == 0 {
		keyValue, err := q.reader.GetInto(q.compareBuffer, compare.Key, keysOnly)
		return matchCompare(compare, keyValue), err
	}
	holds := matchCompare(compare, nil)
	err := q.reader.Scan(mvcc.Query{Key: compare.Key, End: compare.RangeEnd, KeysOnly: keysOnly}, func(keyValue *mvccpb.KeyValue) bool {
		holds = matchCompare(compare, keyValue)
		return holds
	})
	return holds, err
}

// matchCompare treats a nil keyValue as a missing key: its numbers are 0, and no
// comparison of its value holds. As in etcd, an unknown target compares as equal
// and an unknown operator holds.
func matchCompare(compare *pb.Compare, keyValue *mvccpb.KeyValue) bool {
	var order int
	switch operand := command.GetCompareOperand(compare); compare.Target {
	case pb.Compare_VALUE:
		if keyValue == nil {
			return false
		}
		order = bytes.Compare(keyValue.Value, compare.GetValue())
	case pb.Compare_VERSION:
		order = cmp.Compare(keyValue.GetVersion(), operand)
	case pb.Compare_CREATE:
		order = cmp.Compare(keyValue.GetCreateRevision(), operand)
	case pb.Compare_MOD:
		order = cmp.Compare(keyValue.GetModRevision(), operand)
	case pb.Compare_LEASE:
		order = cmp.Compare(keyValue.GetLease(), operand)
	}
	switch compare.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}
