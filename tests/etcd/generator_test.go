package etcd_test

import (
	"math/rand/v2"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// keys has 12 elements because etcd's sort is stable only up to that length, and ties must compare equal.
var keys = []string{"\x00", "a", "a\x00", "a/", "a/1", "a/2", "a0", "b", "b/\xff", "c", "\xff", "\xff\xff"}

// generator draws requests. Most are valid; each kind of invalid request has a small probability.
type generator struct {
	*rand.Rand
	// The revisions are those of the reference server before the request.
	revision, compactedRevision int64
	// allowsDelete applies to the transaction that is being drawn.
	allowsDelete bool
}

func (g *generator) drawBool(percent int) bool { return g.IntN(100) < percent }

func drawElement[Element any](g *generator, elements ...Element) Element {
	return elements[g.IntN(len(elements))]
}

func (g *generator) drawKey() []byte {
	if g.IntN(200) == 0 {
		return nil
	}
	return []byte(drawElement(g, keys...))
}

// drawRangeEnd also draws inverted ranges.
func (g *generator) drawRangeEnd(singleKeyPercent int) []byte {
	switch {
	case g.drawBool(singleKeyPercent):
		return nil
	case g.drawBool(35):
		return []byte{0}
	}
	return g.drawKey()
}

func (g *generator) drawValue() []byte {
	return []byte(drawElement(g, "", "x", "y", "xy", "\x00", strings.Repeat("z", 3000)))
}

func (g *generator) drawLeaseID() int64 { return drawElement[int64](g, 1, 2, 3, -4, 1<<62) }

// drawRevision favours the boundaries of the readable history.
func (g *generator) drawRevision() int64 {
	if g.drawBool(60) {
		return g.compactedRevision + g.Int64N(g.revision-g.compactedRevision+1)
	}
	return drawElement(g, -1, 0, 1, g.compactedRevision-1, g.compactedRevision, g.revision, g.revision+1, g.revision+4)
}

func (g *generator) drawOptionalRevision(percent int) int64 {
	if g.drawBool(percent) {
		return g.drawRevision()
	}
	return 0
}

// drawEnum returns a value below valueCount or, rarely, an undefined one.
func (g *generator) drawEnum(valueCount int32) int32 {
	if g.IntN(200) == 0 {
		return valueCount + 3
	}
	return g.Int32N(valueCount)
}

func (g *generator) drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key:               g.drawKey(),
		RangeEnd:          g.drawRangeEnd(20),
		Limit:             drawElement[int64](g, 0, 0, 0, 1, 2, 5, -1),
		Revision:          g.drawOptionalRevision(30),
		Serializable:      g.drawBool(20),
		KeysOnly:          g.drawBool(20),
		CountOnly:         g.drawBool(10),
		MinModRevision:    g.drawOptionalRevision(10),
		MaxModRevision:    g.drawOptionalRevision(10),
		MinCreateRevision: g.drawOptionalRevision(10),
		MaxCreateRevision: g.drawOptionalRevision(10),
	}
	if g.drawBool(50) {
		request.SortOrder = pb.RangeRequest_SortOrder(g.drawEnum(3))
		request.SortTarget = pb.RangeRequest_SortTarget(g.drawEnum(5))
	}
	if hasImplicitSortOrder(request) {
		request.Limit = 0
	}
	return request
}

// hasImplicitSortOrder identifies requests for which etcd applies the limit before it sorts.
// TestSortTargetWithoutOrderDiffersFromEtcd covers them.
func hasImplicitSortOrder(request *pb.RangeRequest) bool {
	return request.SortOrder == pb.RangeRequest_NONE && request.SortTarget != pb.RangeRequest_KEY
}

func (g *generator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.drawKey(), PrevKv: g.drawBool(40), IgnoreValue: g.drawBool(6), IgnoreLease: g.drawBool(6)}
	if !request.IgnoreValue || g.drawBool(10) {
		request.Value = g.drawValue()
	}
	if g.drawBool(20) {
		request.Lease = g.drawLeaseID()
	}
	return request
}

func (g *generator) drawDeleteRange() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawRangeEnd(75), PrevKv: g.drawBool(50)}
}

func (g *generator) drawCompare() *pb.Compare {
	compare := &pb.Compare{
		Key:      g.drawKey(),
		RangeEnd: g.drawRangeEnd(75),
		Result:   pb.Compare_CompareResult(g.drawEnum(4)),
		Target:   pb.Compare_CompareTarget(g.drawEnum(5)),
	}
	operandTarget := compare.Target
	if g.drawBool(5) {
		operandTarget = pb.Compare_CompareTarget(g.drawEnum(6))
	}
	switch operandTarget {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.drawOptionalRevision(70)}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.drawOptionalRevision(70)}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: g.drawValue()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: drawElement(g, 0, g.drawLeaseID())}
	}
	return compare
}

// drawTopLevelTxn never combines a delete with a put that keeps the value or the lease: etcd panics
// if the put finds its key deleted. TestPutOfDeletedKeyWithIgnoreValue covers that.
func (g *generator) drawTopLevelTxn() *pb.TxnRequest {
	g.allowsDelete = g.drawBool(70)
	return g.drawTxn(0, g.drawBool(20))
}

func (g *generator) drawTxn(depth int, isReadOnly bool) *pb.TxnRequest {
	request := new(pb.TxnRequest)
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.drawCompare())
	}
	for range g.IntN(4) {
		request.Success = append(request.Success, g.drawOperation(depth, isReadOnly))
	}
	for range g.IntN(3) {
		request.Failure = append(request.Failure, g.drawOperation(depth, isReadOnly))
	}
	return request
}

func (g *generator) drawOperation(depth int, isReadOnly bool) *pb.RequestOp {
	switch {
	case g.IntN(300) == 0:
		return new(pb.RequestOp)
	case depth < 3 && g.drawBool(15):
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.drawTxn(depth+1, isReadOnly)}}
	case isReadOnly || g.drawBool(35):
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}}
	case !g.allowsDelete || g.drawBool(65):
		put := g.drawPut()
		if g.allowsDelete {
			put.IgnoreValue, put.IgnoreLease = false, false
		}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.drawDeleteRange()}}
}

func (g *generator) drawWatch() *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{
		Key:           g.drawKey(),
		RangeEnd:      g.drawRangeEnd(30),
		StartRevision: g.drawOptionalRevision(70),
		PrevKv:        g.drawBool(50),
		Fragment:      g.drawBool(30),
		WatchId:       drawElement[int64](g, 0, 0, 0, 1, 2, 5, -7),
	}
	for g.drawBool(25) {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(g.drawEnum(2)))
	}
	return request
}
