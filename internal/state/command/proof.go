package command

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// CompareProof is the proposer's evaluation of a transaction's range comparisons.
// Apply then examines the keys put since, instead of every key in the ranges.
type CompareProof struct {
	// Position and Revision are what the proposer had applied at least, and what it read.
	Position uint64
	Revision int64
	// Counterexamples has one element for each of ListRangeCompares: a key that
	// failed the comparison, or nil if none did.
	Counterexamples [][]byte
}

// ListRangeCompares returns the comparisons of request that have a range end, nested ones included, in preorder.
func ListRangeCompares(request *pb.TxnRequest) (compares []*pb.Compare) {
	var visit func(*pb.TxnRequest)
	visit = func(request *pb.TxnRequest) {
		for _, compare := range request.GetCompare() {
			if len(compare.RangeEnd) != 0 {
				compares = append(compares, compare)
			}
		}
		for _, branch := range GetBranches(request) {
			for _, operation := range branch {
				if nested := operation.GetRequestTxn(); nested != nil {
					visit(nested)
				}
			}
		}
	}
	visit(request)
	return compares
}

func (p *CompareProof) encode(w *codec.Writer) {
	w.WriteUint(p.Position)
	w.WriteInt(p.Revision)
	codec.WriteList(w, p.Counterexamples, (*codec.Writer).WriteBytes)
}

func decodeCompareProof(r *codec.Reader) *CompareProof {
	return &CompareProof{Position: r.ReadUint(), Revision: r.ReadInt(), Counterexamples: codec.ReadList(r, r.ReadBytes)}
}
