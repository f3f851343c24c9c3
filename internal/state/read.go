package state

import (
	"cmp"
	"context"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// streamChunkBytes is the size at which RangeStream ends a chunk.
const streamChunkBytes = 1 << 20

// openView returns a view that authorize permits. If the auth state changes
// meanwhile, both the older and the newer state must permit it, so that the
// permission held at the view's revision.
func (m *Machine) openView(authorize func(*auth.State, mvcc.Reader) error) (*mvcc.View, error) {
	older := m.Auth()
	view, err := m.store.NewView()
	if err != nil {
		return nil, err
	}
	newer := m.newestAuth.Load()
	if err = authorize(older, view); err == nil && newer != older {
		err = authorize(newer, view)
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

func (m *Machine) openRangeView(identity auth.Identity, request *pb.RangeRequest) (*mvcc.View, error) {
	return m.openView(func(permissions *auth.State, _ mvcc.Reader) error {
		return permissions.CheckRead(identity, request.Key, request.RangeEnd)
	})
}

// readMeter holds what a read allocates beside its query.
type readMeter struct {
	pacer readPacer
	meter workMeter
}

// newReadQuery returns a query on which the caller must call finishRead.
func (m *Machine) newReadQuery(ctx context.Context, reader mvcc.Reader, maxBytes int64) query {
	owned := &readMeter{pacer: readPacer{ctx: ctx, slots: m.scanSlots}}
	budget := responseBudget{limit: cmp.Or(maxBytes, math.MaxInt64), keyLimit: noKeyLimit, pacer: &owned.pacer}
	return query{reader: mvcc.WithPacing(reader, owned.pacer.advanceScan), budget: budget, meter: &owned.meter}
}

// finishRead returns the outcome of a read whose last step returned err.
func (q *query) finishRead(err error) error {
	if pacer := q.budget.pacer; pacer != nil {
		pacer.releaseSlot()
		err = cmp.Or(pacer.err, err)
	}
	if err == nil && q.budget.isExceeded() {
		return ErrResponseTooLarge
	}
	return err
}

// Range answers a validated request from the applied state. It returns
// ErrResponseTooLarge once it holds more than maxBytes, unless that is 0.
func (m *Machine) Range(identity auth.Identity, request *pb.RangeRequest, maxBytes int64) (*pb.RangeResponse, error) {
	return m.RangeContext(context.Background(), identity, request, maxBytes)
}

// RangeContext is Range, except that it stops when ctx ends.
func (m *Machine) RangeContext(ctx context.Context, identity auth.Identity, request *pb.RangeRequest, maxBytes int64) (*pb.RangeResponse, error) {
	view, err := m.openRangeView(identity, request)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	q := m.newReadQuery(ctx, view, maxBytes)
	return q.readRange(request)
}

// RangeInto is Range for a single key. The response is valid only until the next use
// of buffer, unless that is nil. It then allocates no response for one small value.
func (m *Machine) RangeInto(buffer *RangeBuffer, identity auth.Identity, request *pb.RangeRequest, maxBytes int64) (*pb.RangeResponse, error) {
	view, err := m.openRangeView(identity, request)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	var q *query
	if buffer != nil {
		q = &buffer.query
	} else {
		q = new(query)
	}
	*q = query{reader: view, budget: responseBudget{limit: cmp.Or(maxBytes, math.MaxInt64), keyLimit: noKeyLimit}, rangeBuffer: buffer}
	return q.readRange(request)
}

func (q *query) readRange(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := q.executeRange(request)
	if err = q.finishRead(err); err != nil {
		return nil, err
	}
	return response, nil
}

// Txn answers a validated, read-only transaction. maxBytes is as in Range.
func (m *Machine) Txn(identity auth.Identity, request *pb.TxnRequest, maxBytes int64) (*pb.TxnResponse, error) {
	return m.TxnContext(context.Background(), identity, request, maxBytes)
}

// TxnContext is Txn, except that it stops when ctx ends.
func (m *Machine) TxnContext(ctx context.Context, identity auth.Identity, request *pb.TxnRequest, maxBytes int64) (*pb.TxnResponse, error) {
	if !command.IsReadOnlyTxn(request) {
		return nil, status.Error(codes.Internal, "tailrace: a transaction that may write must go through the log")
	}
	view, err := m.openView(func(permissions *auth.State, _ mvcc.Reader) error {
		return authorizeTxn(permissions, identity, request, nil)
	})
	if err != nil {
		return nil, err
	}
	defer view.Close()
	q := m.newReadQuery(ctx, view, maxBytes)
	q.prefetcher = m.newOperationPrefetcher(view, identity)
	response, err := q.readTxn(request)
	if err = q.finishRead(err); err != nil {
		return nil, err
	}
	return response, nil
}

// readTxn evaluates all range comparisons in one scan. One failure decides them, because the transaction is not nested.
func (q *query) readTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if compares := command.ListRangeCompares(request); len(compares) != 0 {
		counterexamples, err := q.findCounterexamples(compares, true)
		if err != nil || q.budget.isExceeded() {
			return nil, err
		}
		q.comparer.setProven(compares, counterexamples)
	}
	return q.executeTxn(request, nil)
}

// RangeStream sends the answer to a validated request in chunks of one revision.
// Only the last has Header, Count and More. No view is open during send, so a
// slow client holds nothing back, and a compaction may end its stream.
func (m *Machine) RangeStream(identity auth.Identity, request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	return m.RangeStreamContext(context.Background(), identity, request, send)
}

// RangeStreamContext is RangeStream, except that it stops when ctx ends.
func (m *Machine) RangeStreamContext(ctx context.Context, identity auth.Identity, request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	if request.CountOnly || len(request.RangeEnd) == 0 {
		response, err := m.RangeContext(ctx, identity, request, 0)
		if err != nil {
			return err
		}
		return send(response)
	}
	stream, pacer := rangeStream{request: request, remaining: newStoreQuery(request)}, m.newPacer(ctx)
	for {
		view, err := m.openRangeView(identity, request)
		if err != nil {
			return err
		}
		chunk, err := stream.readChunk(mvcc.WithPacing(view, pacer.advanceScan))
		pacer.releaseSlot()
		view.Close()
		if err != nil {
			return cmp.Or(pacer.err, err)
		}
		isLast := chunk.Header != nil
		if err := send(chunk); err != nil || isLast {
			return err
		}
	}
}

type rangeStream struct {
	request   *pb.RangeRequest
	remaining mvcc.Query
	// revision is the current revision when the stream began.
	revision  int64
	sentCount int64
}

func (s *rangeStream) readChunk(view mvcc.Reader) (*pb.RangeResponse, error) {
	if s.revision == 0 {
		s.revision = view.Stats().Revision
	}
	if s.remaining.Revision <= 0 {
		s.remaining.Revision = s.revision
	}
	chunk := &pb.RangeResponse{}
	budget := responseBudget{limit: streamChunkBytes, keyLimit: noKeyLimit}
	isAtLimit := false
	if err := view.Scan(s.remaining, func(keyValue *mvccpb.KeyValue) bool {
		chunk.Kvs = append(chunk.Kvs, keyValue)
		s.sentCount++
		isAtLimit = s.sentCount == s.request.Limit
		return !isAtLimit && budget.charge(keyValue)
	}); err != nil {
		return nil, err
	}
	trimKeyValues(s.request, chunk.Kvs, false)
	if len(chunk.Kvs) != 0 {
		s.remaining.Key = slices.Concat(chunk.Kvs[len(chunk.Kvs)-1].Key, []byte{0})
	}
	if budget.isExceeded() {
		return chunk, nil
	}
	chunk.Header, chunk.Count = &pb.ResponseHeader{Revision: s.revision}, s.sentCount
	if !isAtLimit {
		return chunk, nil
	}
	unsentCount, err := view.Count(s.remaining)
	chunk.Count, chunk.More = s.sentCount+unsentCount, unsentCount > 0
	return chunk, err
}
