package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// PrefetchValues starts to fetch the values that a partial database needs to apply commands.
// It does not wait for them. needsResults is Batch.NeedsResults.
func (m *Machine) PrefetchValues(commands []command.Command, needsResults bool) {
	if len(commands) == 0 || !m.store.IsPartial() {
		return
	}
	view, err := m.store.NewView()
	if err != nil {
		return
	}
	defer view.Close()
	for index := range commands {
		c := &commands[index]
		p := valuePrefetcher{view: view, priority: mvcc.FetchAhead, needsResponse: needsResults || c.RequestID != ""}
		p.prefetchPut(c.Put)
		p.prefetchDeleteRange(c.DeleteRange)
		p.prefetchTxn(c.Txn)
	}
}

// PrefetchRange starts to fetch the values that a partial database needs to answer a client's request. It does not wait for them.
func (m *Machine) PrefetchRange(request *pb.RangeRequest) {
	if view, err := m.store.NewView(); err == nil {
		defer view.Close()
		valuePrefetcher{view: view, priority: mvcc.FetchForClient, needsResponse: true}.prefetchRange(request)
	}
}

type valuePrefetcher struct {
	priority      mvcc.FetchPriority
	view          *mvcc.View
	needsResponse bool
}

func (p valuePrefetcher) prefetchPut(request *pb.PutRequest) {
	if request.GetIgnoreValue() || p.needsResponse && request.GetPrevKv() {
		p.view.PrefetchValues(mvcc.Query{Key: request.Key}, 0, p.priority)
	}
}

func (p valuePrefetcher) prefetchDeleteRange(request *pb.DeleteRangeRequest) {
	if p.needsResponse && request.GetPrevKv() {
		p.view.PrefetchValues(mvcc.Query{Key: request.Key, End: request.RangeEnd}, 0, p.priority)
	}
}

func (p valuePrefetcher) prefetchRange(request *pb.RangeRequest) {
	if request == nil || !p.needsResponse || request.CountOnly || request.KeysOnly && request.SortTarget != pb.RangeRequest_VALUE {
		return
	}
	limit := request.Limit
	if !command.IsKeyOrdered(request) || command.HasRevisionFilter(request) {
		limit = 0 // Any key may be among the first.
	}
	p.view.PrefetchValues(newStoreQuery(request), limit, p.priority)
}

// prefetchTxn skips the branch that the present state rules out. If that changes before apply, the
// compared key has been written, so the value that a failed compare-and-swap reads is local.
func (p valuePrefetcher) prefetchTxn(request *pb.TxnRequest) {
	if request == nil {
		return
	}
	maySucceed, mayFail := true, false
	for _, compare := range request.Compare {
		if needsValue(compare) {
			p.view.PrefetchValues(mvcc.Query{Key: compare.Key, End: compare.RangeEnd}, 0, p.priority)
		}
		if needsValue(compare) || len(compare.RangeEnd) != 0 || !p.needsResponse {
			mayFail = true
		} else if current, err := p.view.Get(compare.Key, true); err != nil || !matchCompare(compare, current) {
			maySucceed, mayFail = false, true
		}
	}
	if maySucceed {
		p.prefetchBranch(request.Success)
	}
	if mayFail {
		p.prefetchBranch(request.Failure)
	}
}

func (p valuePrefetcher) prefetchBranch(operations []*pb.RequestOp) {
	for _, operation := range operations {
		p.prefetchRange(operation.GetRequestRange())
		p.prefetchPut(operation.GetRequestPut())
		p.prefetchDeleteRange(operation.GetRequestDeleteRange())
		p.prefetchTxn(operation.GetRequestTxn())
	}
}
