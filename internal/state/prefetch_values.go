package state

import (
	"cmp"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// maxClientPrefetchKeys bounds the prefetch for one request of a client. A range fetches ahead by itself from there.
	maxClientPrefetchKeys = 256
	// maxOperationPrefetchBytes is what a transaction fetches at once. The reads of other clients queue behind it.
	maxOperationPrefetchBytes = 1 << 20
)

// PrefetchValues starts to fetch the values that a partial database needs to apply commands.
// It does not wait for them. needsResults is Batch.NeedsResults.
func (m *Machine) PrefetchValues(commands []command.Command, needsResults bool) {
	if len(commands) == 0 || !m.store.IsPartial() {
		return
	}
	m.listValues(func(p *valuePrefetcher) {
		for index := range commands {
			p.prefetchCommand(&commands[index], needsResults)
		}
	}).StartFetches(mvcc.FetchAhead)
}

// PrefetchRange starts to fetch the values that a partial database needs to answer a client's request. It does not wait for them.
func (m *Machine) PrefetchRange(identity auth.Identity, request *pb.RangeRequest) {
	m.listValues(func(p *valuePrefetcher) {
		p.identity, p.needsResponse, p.responseWork = identity, true, work{keys: maxClientPrefetchKeys, bytes: maxStoredResponseBytes}
		p.prefetchRange(request)
	}).StartFetches(mvcc.FetchForClient)
}

// operationPrefetcher fetches ahead for the operations of a client's transaction, which would otherwise each wait for their own values.
type operationPrefetcher struct {
	view        *mvcc.View
	permissions *auth.State
	identity    auth.Identity
}

// newOperationPrefetcher returns nil unless the database is partial.
func (m *Machine) newOperationPrefetcher(view *mvcc.View, identity auth.Identity) *operationPrefetcher {
	if !m.store.IsPartial() {
		return nil
	}
	return &operationPrefetcher{view, m.Auth(), identity}
}

// startFetches returns the number of operations, from the first on, that it has covered. o may be nil.
func (o *operationPrefetcher) startFetches(operations []*pb.RequestOp) (coveredCount int) {
	if o == nil {
		return len(operations)
	}
	p := valuePrefetcher{
		view: o.view, permissions: o.permissions, identity: o.identity, needsResponse: true, responseWork: work{keys: maxClientPrefetchKeys, bytes: maxOperationPrefetchBytes},
	}
	for ; coveredCount < len(operations) && p.responseWork.keys > 0 && p.responseWork.bytes > 0; coveredCount++ {
		p.prefetchBranch(operations[coveredCount : coveredCount+1])
	}
	p.list.StartFetches(mvcc.FetchForClient)
	return coveredCount
}

func (m *Machine) listValues(add func(*valuePrefetcher)) *mvcc.FetchList {
	p := &valuePrefetcher{permissions: m.Auth()}
	if view, err := m.store.NewView(); err == nil {
		defer view.Close()
		p.view = view
		add(p)
	}
	return &p.list
}

// valuePrefetcher lists the remote values of requests, except those that their senders may not read.
type valuePrefetcher struct {
	view        *mvcc.View
	permissions *auth.State
	list        mvcc.FetchList
	// skipsRanges leaves out all but single keys.
	skipsRanges bool

	// The remaining fields belong to one request.
	identity      auth.Identity
	needsResponse bool
	// responseWork and compareWork are what apply would still read for the response and for range comparisons.
	responseWork, compareWork work
}

func (p *valuePrefetcher) prefetchCommand(c *command.Command, needsResults bool) {
	p.identity, p.needsResponse = c.Identity, needsResults || c.RequestID != ""
	p.responseWork, p.compareWork = work{keys: maxInlineKeys, bytes: maxStoredResponseBytes}, maxCompareScan
	p.prefetchPut(c.Put)
	p.prefetchDeleteRange(c.DeleteRange)
	p.prefetchTxn(c.Txn)
	if c.Compact != nil && p.permissions.CheckAdmin(c.Identity) == nil {
		p.view.AddEventsAfter(&p.list, c.Compact.Revision)
	}
}

func (p *valuePrefetcher) canRead(key, end []byte) bool {
	return p.permissions.CheckRead(p.identity, key, end) == nil
}

// addValues takes up to limit keys, or all if that is 0, from remaining.
func (p *valuePrefetcher) addValues(keys mvcc.Query, limit int64, remaining *work) {
	if remaining.keys < 0 || remaining.bytes < 0 || p.skipsRanges && len(keys.End) != 0 {
		return
	}
	limit = cmp.Or(max(limit, 0), math.MaxInt64)
	p.view.AddValues(&p.list, keys, func(valueSize int64) bool {
		limit, remaining.keys, remaining.bytes = limit-1, remaining.keys-1, remaining.bytes-valueSize
		return limit > 0 && remaining.keys >= 0 && remaining.bytes >= 0
	})
}

func (p *valuePrefetcher) prefetchPut(request *pb.PutRequest) {
	switch {
	case request.GetIgnoreValue() && p.permissions.CheckWrite(p.identity, request.Key, nil) == nil:
		p.addValues(mvcc.Query{Key: request.Key}, 1, new(work))
	case request.GetPrevKv() && p.needsResponse && p.canRead(request.Key, nil):
		p.addValues(mvcc.Query{Key: request.Key}, 1, &p.responseWork)
	}
}

func (p *valuePrefetcher) prefetchDeleteRange(request *pb.DeleteRangeRequest) {
	if p.needsResponse && request.GetPrevKv() && p.canRead(request.Key, request.RangeEnd) {
		p.addValues(mvcc.Query{Key: request.Key, End: request.RangeEnd}, 0, &p.responseWork)
	}
}

// getAppliedLimit includes the key after the last, whose value scanAndCountForResponse reads too.
func getAppliedLimit(request *pb.RangeRequest) int64 {
	if request.Limit <= 0 {
		return 0
	}
	return min(request.Limit, math.MaxInt32) + 1
}

func returnsStoredValues(request *pb.RangeRequest) bool {
	return request != nil && !request.CountOnly && (!request.KeysOnly || request.SortTarget == pb.RangeRequest_VALUE)
}

func (p *valuePrefetcher) prefetchRange(request *pb.RangeRequest) {
	if !returnsStoredValues(request) || !p.needsResponse || p.skipsRanges && len(request.RangeEnd) != 0 || !p.canRead(request.Key, request.RangeEnd) {
		return
	}
	switch keys := newStoreQuery(request); {
	case command.IsKeyOrdered(request) && !command.HasRevisionFilter(request):
		p.addValues(keys, getAppliedLimit(request), &p.responseWork)
	case request.SortTarget == pb.RangeRequest_VALUE || request.Limit <= 0:
		p.addValues(keys, 0, &p.responseWork)
	default:
		p.prefetchSorted(request)
	}
}

// prefetchSorted sorts without the values, because a read needs only those of the first request.Limit keys.
func (p *valuePrefetcher) prefetchSorted(request *pb.RangeRequest) {
	q := query{reader: p.view, budget: responseBudget{limit: math.MaxInt64, keyLimit: p.responseWork.keys}}
	var response pb.RangeResponse
	err := q.collectSorted(&pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, Limit: request.Limit, SortOrder: request.SortOrder, SortTarget: request.SortTarget, KeysOnly: true,
		MinModRevision: request.MinModRevision, MaxModRevision: request.MaxModRevision, MinCreateRevision: request.MinCreateRevision, MaxCreateRevision: request.MaxCreateRevision,
	}, &response)
	if p.responseWork.keys -= q.budget.keyCount; err != nil || q.budget.isExceeded() {
		return
	}
	for _, keyValue := range response.Kvs {
		p.addValues(mvcc.Query{Key: keyValue.Key, Revision: request.Revision}, 1, &p.responseWork)
	}
}

// prefetchTxn skips the branch that the present state rules out.
func (p *valuePrefetcher) prefetchTxn(request *pb.TxnRequest) {
	if request == nil {
		return
	}
	maySucceed, mayFail := true, false
	for _, compare := range request.Compare {
		if !p.canRead(compare.Key, compare.RangeEnd) {
			return
		}
		if needsValue(compare) && len(compare.RangeEnd) == 0 {
			p.addValues(mvcc.Query{Key: compare.Key}, 1, new(work))
		} else if needsValue(compare) {
			p.addValues(mvcc.Query{Key: compare.Key, End: compare.RangeEnd}, 0, &p.compareWork)
		}
		if needsValue(compare) || len(compare.RangeEnd) != 0 || !p.needsResponse {
			mayFail = true
		} else if current, err := p.view.Get(compare.Key, true); err != nil || !matchCompare(compare, current) {
			maySucceed, mayFail = false, true
		}
	}
	// The branch of an undecided comparison may never run, so its ranges wait until apply reads them.
	skippedRanges := p.skipsRanges
	p.skipsRanges = skippedRanges || maySucceed && mayFail
	if maySucceed {
		p.prefetchBranch(request.Success)
	}
	if mayFail {
		p.prefetchBranch(request.Failure)
	}
	p.skipsRanges = skippedRanges
}

func (p *valuePrefetcher) prefetchBranch(operations []*pb.RequestOp) {
	for _, operation := range operations {
		p.prefetchRange(operation.GetRequestRange())
		p.prefetchPut(operation.GetRequestPut())
		p.prefetchDeleteRange(operation.GetRequestDeleteRange())
		p.prefetchTxn(operation.GetRequestTxn())
	}
}
