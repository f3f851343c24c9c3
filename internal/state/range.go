package state

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// query evaluates the reading parts of one request, on a view or in the write batch.
type query struct {
	reader mvcc.Reader
	budget responseBudget
	// meter is disabled outside apply.
	meter    *workMeter
	comparer comparer
	// isInWrite is set in apply, and while a deferred response is read.
	isInWrite bool
	// keepsLeases is set from FeatureStrictApply on. See trimKeyValues.
	keepsLeases bool
	// counterexampleSeed, unless 0, makes findCounterexamples draw from all keys that fail a comparison.
	counterexampleSeed uint64
	// prefetcher is nil, except in a read-only transaction on a partial database.
	prefetcher *operationPrefetcher
	// path is reused by executeTxn.
	path []bool
	// compareBuffer and rangeBuffer may be nil. With rangeBuffer, the query has one range.
	compareBuffer *mvcc.ReadBuffer
	rangeBuffer   *RangeBuffer
}

// RangeBuffer is reusable memory for the response to a range of one key.
type RangeBuffer struct {
	rangeResponse
	query query
	read  mvcc.ReadBuffer
}

// rangeResponse holds the parts of a response in one allocation.
type rangeResponse struct {
	response  pb.RangeResponse
	header    pb.ResponseHeader
	keyValues [1]*mvccpb.KeyValue
}

func (q *query) allocateRangeResponse() (*rangeResponse, *mvcc.ReadBuffer) {
	if q.rangeBuffer == nil {
		return new(rangeResponse), nil
	}
	q.rangeBuffer.rangeResponse = rangeResponse{}
	return &q.rangeBuffer.rangeResponse, &q.rangeBuffer.read
}

func (q *query) newHeader() *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: q.reader.Stats().Revision}
}

// executeRange returns an incomplete response if the budget is exceeded, and nil if nobody needs it.
func (q *query) executeRange(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if !q.budget.needsResponse() {
		return nil, nil
	}
	parts, readBuffer := q.allocateRangeResponse()
	response := &parts.response
	response.Header, parts.header.Revision = &parts.header, q.reader.Stats().Revision
	keys := newStoreQuery(request)
	// The work of a range at an old revision depends on the changes since, which no limit counts.
	if len(keys.End) != 0 && keys.Revision > 0 && q.budget.keyLimit != noKeyLimit {
		q.budget.exhaust()
	}
	var err error
	switch {
	case !q.budget.examine(getReadCost(keys.End)):
	case request.CountOnly:
		if len(keys.End) == 0 || q.budget.examine(countCost) {
			response.Count, err = q.reader.Count(keys)
		}
	case q.budget.pacer != nil && isLimitedDescent(request):
		err = q.collectLastKeys(request, response)
	case !command.IsKeyOrdered(request) || command.HasRevisionFilter(request):
		err = q.collectSorted(request, response)
	case len(keys.End) == 0 && keys.Revision <= 0:
		var keyValue *mvccpb.KeyValue
		if keyValue, err = q.reader.GetInto(readBuffer, keys.Key, keys.KeysOnly); keyValue != nil && q.budget.charge(keyValue) {
			response.Kvs, response.Count = append(parts.keyValues[:0], keyValue), 1
		}
	default:
		err = q.collectInKeyOrder(keys, request.Limit, response)
	}
	if err != nil {
		return nil, err
	}
	trimKeyValues(request, response.Kvs, q.isInWrite && !q.keepsLeases)
	return response, nil
}

func newStoreQuery(request *pb.RangeRequest) mvcc.Query {
	return mvcc.Query{Key: request.Key, End: request.RangeEnd, Revision: request.Revision, KeysOnly: request.KeysOnly}
}

// trimKeyValues removes the values from a keys-only response. The lease stays as in etcd 3.4, on which
// clients rely. In a write, whose response is a result of apply, the rule of etcd 3.7 holds below FeatureStrictApply.
func trimKeyValues(request *pb.RangeRequest, keyValues []*mvccpb.KeyValue, isInWrite bool) {
	if !request.KeysOnly {
		return
	}
	for _, keyValue := range keyValues {
		keyValue.Value = nil
		if isInWrite && request.SortTarget != pb.RangeRequest_VALUE {
			keyValue.Lease = 0
		}
	}
}

func (q *query) collectInKeyOrder(keys mvcc.Query, limit int64, response *pb.RangeResponse) (err error) {
	collect := func(keyValue *mvccpb.KeyValue) bool {
		response.Kvs = append(response.Kvs, keyValue)
		return q.budget.charge(keyValue) && q.budget.examineKeyValue(keyValue) && int64(len(response.Kvs)) != limit
	}
	if limit > 0 && len(keys.End) > 0 {
		response.Count, err = q.scanAndCountForResponse(keys, collect)
		if response.More = response.Count > limit; response.More || q.budget.isExceeded() {
			q.budget.examine(countCost)
		}
		return err
	}
	err = q.scanForResponse(keys, collect)
	response.Count = int64(len(response.Kvs))
	return err
}

// collectSorted holds at most twice the limit in memory, and reads only the
// values that it returns or sorts by. Equal sort keys stay in key order.
func (q *query) collectSorted(request *pb.RangeRequest, response *pb.RangeResponse) error {
	keys := newStoreQuery(request)
	defersValues := request.SortTarget != pb.RangeRequest_VALUE && !request.KeysOnly && request.Limit > 0
	keys.KeysOnly = request.SortTarget != pb.RangeRequest_VALUE && (request.KeysOnly || defersValues)
	// In apply, the memory of the values decides what is stored.
	abbreviatesValues := request.KeysOnly && request.SortTarget == pb.RangeRequest_VALUE && q.budget.pacer != nil
	var sortErr error
	sortAndTruncate := func() {
		slices.SortStableFunc(response.Kvs, func(a, b *mvccpb.KeyValue) (order int) {
			if request.SortOrder == pb.RangeRequest_DESCEND {
				a, b = b, a
			}
			if abbreviatesValues && sortErr == nil && !q.budget.isExceeded() {
				order, sortErr = q.compareAbbreviated(a, b, request.Revision)
				return order
			}
			return compareSortKeys(request.SortTarget, a, b)
		})
		if request.Limit > 0 && int64(len(response.Kvs)) > request.Limit {
			q.budget.release(response.Kvs[request.Limit:]...)
			response.Kvs, response.More = response.Kvs[:request.Limit], true
		}
	}
	if err := q.scanForResponse(keys, func(keyValue *mvccpb.KeyValue) bool {
		if response.Count++; !q.budget.examineKeyValue(keyValue) {
			return false
		}
		if !isWithin(keyValue.ModRevision, request.MinModRevision, request.MaxModRevision) ||
			!isWithin(keyValue.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision) {
			return true
		}
		if request.Limit > 0 && int64(len(response.Kvs))/2 >= request.Limit {
			sortAndTruncate()
		}
		if abbreviatesValues {
			keyValue.Key, keyValue.Value = bytes.Clone(keyValue.Key), abbreviateValue(keyValue.Value) // Both may share one allocation.
		}
		response.Kvs = append(response.Kvs, keyValue)
		return q.budget.charge(keyValue)
	}); err != nil {
		return err
	}
	if q.budget.isExceeded() {
		return nil
	}
	sortAndTruncate()
	if defersValues {
		return q.loadValues(response.Kvs, request.Revision)
	}
	return sortErr
}

func (q *query) loadValues(keyValues []*mvccpb.KeyValue, revision int64) error {
	for index, keyValue := range keyValues {
		if index%maxClientPrefetchKeys == 0 {
			q.reader.PrefetchVersions(keyValues[index:min(index+maxClientPrefetchKeys, len(keyValues))])
		}
		if !q.budget.examine(lookupCost) {
			break
		}
		if err := q.reader.Scan(mvcc.Query{Key: keyValue.Key, Revision: revision}, func(loaded *mvccpb.KeyValue) bool {
			q.budget.release(keyValue)
			keyValue.Value = loaded.Value
			return q.budget.charge(keyValue)
		}); err != nil {
			return err
		}
	}
	return nil
}

// isWithin treats a bound of 0 as absent.
func isWithin(revision, lowest, highest int64) bool {
	return revision >= lowest && (highest == 0 || revision <= highest)
}

func compareSortKeys(target pb.RangeRequest_SortTarget, a, b *mvccpb.KeyValue) int {
	switch target {
	case pb.RangeRequest_VERSION:
		return cmp.Compare(a.Version, b.Version)
	case pb.RangeRequest_CREATE:
		return cmp.Compare(a.CreateRevision, b.CreateRevision)
	case pb.RangeRequest_MOD:
		return cmp.Compare(a.ModRevision, b.ModRevision)
	case pb.RangeRequest_VALUE:
		return bytes.Compare(a.Value, b.Value)
	default:
		return bytes.Compare(a.Key, b.Key)
	}
}
