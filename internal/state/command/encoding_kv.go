package command

import (
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// Tags of the operations in a transaction.
const (
	tagEmpty = iota
	tagRange
	tagPut
	tagDeleteRange
	tagTxn
)

var errTooDeep = errors.New("transaction is nested too deeply")

func writePut(w *codec.Writer, request *pb.PutRequest) {
	w.WriteBytes(request.Key)
	w.WriteBytes(request.Value)
	w.WriteInt(request.Lease)
	w.WriteBool(request.PrevKv)
	w.WriteBool(request.IgnoreValue)
	w.WriteBool(request.IgnoreLease)
}

func readPut(r *codec.Reader) *pb.PutRequest {
	return &pb.PutRequest{
		Key: r.ReadBytes(), Value: r.ReadBytes(), Lease: r.ReadInt(),
		PrevKv: r.ReadBool(), IgnoreValue: r.ReadBool(), IgnoreLease: r.ReadBool(),
	}
}

func writeDeleteRange(w *codec.Writer, request *pb.DeleteRangeRequest) {
	w.WriteBytes(request.Key)
	w.WriteBytes(request.RangeEnd)
	w.WriteBool(request.PrevKv)
}

func readDeleteRange(r *codec.Reader) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: r.ReadBytes(), RangeEnd: r.ReadBytes(), PrevKv: r.ReadBool()}
}

func writeRange(w *codec.Writer, request *pb.RangeRequest) {
	w.WriteBytes(request.Key)
	w.WriteBytes(request.RangeEnd)
	for _, field := range [...]int64{
		request.Limit, request.Revision, int64(request.SortOrder), int64(request.SortTarget),
		request.MinModRevision, request.MaxModRevision, request.MinCreateRevision, request.MaxCreateRevision,
	} {
		w.WriteInt(field)
	}
	w.WriteBool(request.KeysOnly)
	w.WriteBool(request.CountOnly)
}

func readRange(r *codec.Reader) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: r.ReadBytes(), RangeEnd: r.ReadBytes(), Limit: r.ReadInt(), Revision: r.ReadInt(),
		SortOrder: pb.RangeRequest_SortOrder(r.ReadInt()), SortTarget: pb.RangeRequest_SortTarget(r.ReadInt()),
		MinModRevision: r.ReadInt(), MaxModRevision: r.ReadInt(),
		MinCreateRevision: r.ReadInt(), MaxCreateRevision: r.ReadInt(),
		KeysOnly: r.ReadBool(), CountOnly: r.ReadBool(),
	}
}

// GetCompareOperand returns the number that compare tests its target against.
// An operand that belongs to another target counts as 0, as in etcd.
func GetCompareOperand(compare *pb.Compare) int64 {
	switch compare.GetTarget() {
	case pb.Compare_VERSION:
		return compare.GetVersion()
	case pb.Compare_CREATE:
		return compare.GetCreateRevision()
	case pb.Compare_MOD:
		return compare.GetModRevision()
	case pb.Compare_LEASE:
		return compare.GetLease()
	default:
		return 0
	}
}

func writeCompare(w *codec.Writer, compare *pb.Compare) {
	w.WriteBytes(compare.GetKey())
	w.WriteBytes(compare.GetRangeEnd())
	w.WriteInt(int64(compare.GetResult()))
	w.WriteInt(int64(compare.GetTarget()))
	if compare.GetTarget() == pb.Compare_VALUE {
		w.WriteBytes(compare.GetValue())
	} else {
		w.WriteInt(GetCompareOperand(compare))
	}
}

func readCompare(r *codec.Reader) *pb.Compare {
	compare := &pb.Compare{
		Key: r.ReadBytes(), RangeEnd: r.ReadBytes(),
		Result: pb.Compare_CompareResult(r.ReadInt()), Target: pb.Compare_CompareTarget(r.ReadInt()),
	}
	switch compare.Target {
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: r.ReadBytes()}
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: r.ReadInt()}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: r.ReadInt()}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: r.ReadInt()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: r.ReadInt()}
	default:
		r.ReadInt()
	}
	return compare
}

func writeTxn(w *codec.Writer, request *pb.TxnRequest) {
	w.WriteCount(len(request.Compare))
	for _, compare := range request.Compare {
		writeCompare(w, compare)
	}
	for _, branch := range GetBranches(request) {
		w.WriteCount(len(branch))
		for _, operation := range branch {
			writeOperation(w, operation)
		}
	}
}

// readTxn accepts depthLimit levels of nesting below the transaction.
func readTxn(r *codec.Reader, depthLimit int) *pb.TxnRequest {
	if depthLimit < 0 {
		r.Fail(errTooDeep)
	}
	readElement := func() *pb.RequestOp { return readOperation(r, depthLimit) }
	return &pb.TxnRequest{
		Compare: codec.ReadList(r, func() *pb.Compare { return readCompare(r) }),
		Success: codec.ReadList(r, readElement),
		Failure: codec.ReadList(r, readElement),
	}
}

func writeOperation(w *codec.Writer, operation *pb.RequestOp) {
	switch {
	case operation.GetRequestPut() != nil:
		w.WriteUint(tagPut)
		writePut(w, operation.GetRequestPut())
	case operation.GetRequestRange() != nil:
		w.WriteUint(tagRange)
		writeRange(w, operation.GetRequestRange())
	case operation.GetRequestDeleteRange() != nil:
		w.WriteUint(tagDeleteRange)
		writeDeleteRange(w, operation.GetRequestDeleteRange())
	case operation.GetRequestTxn() != nil:
		w.WriteUint(tagTxn)
		writeTxn(w, operation.GetRequestTxn())
	default:
		w.WriteUint(tagEmpty)
	}
}

func readOperation(r *codec.Reader, depthLimit int) *pb.RequestOp {
	operation := &pb.RequestOp{}
	switch tag := r.ReadUint(); tag {
	case tagEmpty:
	case tagRange:
		operation.Request = &pb.RequestOp_RequestRange{RequestRange: readRange(r)}
	case tagPut:
		operation.Request = &pb.RequestOp_RequestPut{RequestPut: readPut(r)}
	case tagDeleteRange:
		operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: readDeleteRange(r)}
	case tagTxn:
		operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: readTxn(r, depthLimit-1)}
	default:
		r.Fail(fmt.Errorf("unknown operation tag %d", tag))
	}
	return operation
}
