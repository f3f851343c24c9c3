package state

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// overlay is a Reader of the state at one point within an applied transaction:
// the revision before it, under the puts and deletions that precede that point.
// A query that names a revision reads the store alone.
type overlay struct {
	mvcc.Reader
	baseRevision int64
	// puts is in key order.
	puts []overlayPut
	// deleted is in key order, and its spans neither overlap nor touch.
	deleted []keySpan
}

type overlayPut struct {
	keyValue *mvccpb.KeyValue
	// hasBaseValue is set if the value is that of the base revision, which is read on demand.
	hasBaseValue bool
	// isInBase is set if the key is live at the base revision.
	isInBase bool
}

// keySpan is the interval [start, end). A nil end is unbounded.
type keySpan struct{ start, end []byte }

func newKeySpan(key, end []byte) keySpan {
	switch {
	case len(end) == 0:
		return keySpan{key, slices.Concat(key, []byte{0})}
	case isUnbounded(end):
		return keySpan{start: key}
	}
	return keySpan{key, end}
}

func (s keySpan) endsAfter(key []byte) bool { return s.end == nil || bytes.Compare(key, s.end) < 0 }

func (s keySpan) toQuery(revision int64, keysOnly bool) mvcc.Query {
	query := mvcc.Query{Key: s.start, End: s.end, Revision: revision, KeysOnly: keysOnly}
	if s.end == nil {
		query.End = []byte{0}
	}
	return query
}

// findPuts returns the indexes in o.puts of the keys in span.
func (o *overlay) findPuts(span keySpan) (first, end int) {
	first = sort.Search(len(o.puts), func(i int) bool { return bytes.Compare(o.puts[i].keyValue.Key, span.start) >= 0 })
	return first, max(first, sort.Search(len(o.puts), func(i int) bool { return !span.endsAfter(o.puts[i].keyValue.Key) }))
}

// subtractDeleted returns the parts of span that no deletion covers.
func (o *overlay) subtractDeleted(span keySpan) (parts []keySpan) {
	first := sort.Search(len(o.deleted), func(i int) bool { return o.deleted[i].endsAfter(span.start) })
	for _, deleted := range o.deleted[first:] {
		if !span.endsAfter(deleted.start) {
			break
		}
		if bytes.Compare(span.start, deleted.start) < 0 {
			parts = append(parts, keySpan{span.start, deleted.start})
		}
		if span.start = deleted.end; deleted.end == nil {
			return parts
		}
	}
	if span.endsAfter(span.start) {
		parts = append(parts, span)
	}
	return parts
}

func (o *overlay) isDeleted(key []byte) bool {
	index := sort.Search(len(o.deleted), func(i int) bool { return o.deleted[i].endsAfter(key) })
	return index < len(o.deleted) && bytes.Compare(o.deleted[index].start, key) <= 0
}

func (o *overlay) readBase(key []byte, keysOnly bool) (found *mvccpb.KeyValue, err error) {
	err = o.Reader.Scan(mvcc.Query{Key: key, Revision: o.baseRevision, KeysOnly: keysOnly}, func(keyValue *mvccpb.KeyValue) bool {
		found = keyValue
		return false
	})
	return found, err
}

func (o *overlay) readPut(put overlayPut, keysOnly bool) (*mvccpb.KeyValue, error) {
	stored := put.keyValue
	keyValue := &mvccpb.KeyValue{
		Key: stored.Key, CreateRevision: stored.CreateRevision, ModRevision: stored.ModRevision, Version: stored.Version, Lease: stored.Lease,
	}
	if keysOnly {
		return keyValue, nil
	}
	if keyValue.Value = stored.Value; !put.hasBaseValue {
		return keyValue, nil
	}
	base, err := o.readBase(stored.Key, false)
	keyValue.Value = base.GetValue()
	return keyValue, err
}

// addPut repeats what executePut did.
func (o *overlay) addPut(request *pb.PutRequest) error {
	previous, err := o.readBase(request.Key, true)
	if err != nil {
		return err
	}
	put := overlayPut{isInBase: previous != nil}
	first, end := o.findPuts(newKeySpan(request.Key, nil))
	switch {
	case first < end:
		previous, put.hasBaseValue = o.puts[first].keyValue, o.puts[first].hasBaseValue
	case o.isDeleted(request.Key):
		previous = nil
	default:
		put.hasBaseValue = put.isInBase
	}
	revision := o.baseRevision + 1
	put.keyValue = &mvccpb.KeyValue{
		Key: request.Key, Value: previous.GetValue(), Lease: request.Lease,
		CreateRevision: cmp.Or(previous.GetCreateRevision(), revision), ModRevision: revision, Version: previous.GetVersion() + 1,
	}
	if !request.IgnoreValue {
		put.keyValue.Value, put.hasBaseValue = request.Value, false
	}
	if request.IgnoreLease {
		put.keyValue.Lease = previous.GetLease()
	}
	o.puts = slices.Replace(o.puts, first, end, put)
	return nil
}

// addDeletion repeats what executeDeleteRange did.
func (o *overlay) addDeletion(request *pb.DeleteRangeRequest) {
	span := newKeySpan(request.Key, request.RangeEnd)
	if !span.endsAfter(span.start) {
		return
	}
	first, end := o.findPuts(span)
	o.puts = slices.Delete(o.puts, first, end)
	first = sort.Search(len(o.deleted), func(i int) bool { return o.deleted[i].end == nil || bytes.Compare(o.deleted[i].end, span.start) >= 0 })
	for end = first; end < len(o.deleted) && (span.end == nil || bytes.Compare(o.deleted[end].start, span.end) <= 0); end++ {
		merged := o.deleted[end]
		if bytes.Compare(merged.start, span.start) < 0 {
			span.start = merged.start
		}
		if span.end != nil && merged.endsAfter(span.end) {
			span.end = merged.end
		}
	}
	o.deleted = slices.Replace(o.deleted, first, end, span)
}

// Get implements mvcc.Reader.
func (o *overlay) Get(key []byte, keysOnly bool) (*mvccpb.KeyValue, error) {
	if first, end := o.findPuts(newKeySpan(key, nil)); first < end {
		return o.readPut(o.puts[first], keysOnly)
	}
	if o.isDeleted(key) {
		return nil, nil
	}
	return o.readBase(key, keysOnly)
}

// GetInto implements mvcc.Reader.
func (o *overlay) GetInto(_ *mvcc.ReadBuffer, key []byte, keysOnly bool) (*mvccpb.KeyValue, error) {
	return o.Get(key, keysOnly)
}

// Scan implements mvcc.Reader.
func (o *overlay) Scan(query mvcc.Query, visit func(*mvccpb.KeyValue) bool) (err error) {
	if query.Revision > 0 {
		return o.Reader.Scan(query, visit)
	}
	span := newKeySpan(query.Key, query.End)
	first, end := o.findPuts(span)
	puts, proceed := o.puts[first:end], true
	// visitPuts visits the puts through key, or all if key is nil, and reports whether the last has key.
	visitPuts := func(key []byte) (isReplaced bool) {
		for ; proceed && len(puts) > 0 && (key == nil || bytes.Compare(puts[0].keyValue.Key, key) <= 0); puts = puts[1:] {
			var keyValue *mvccpb.KeyValue
			keyValue, err = o.readPut(puts[0], query.KeysOnly)
			isReplaced, proceed = bytes.Equal(keyValue.Key, key), err == nil && visit(keyValue)
		}
		return isReplaced
	}
	for _, part := range o.subtractDeleted(span) {
		if scanErr := o.Reader.Scan(part.toQuery(o.baseRevision, query.KeysOnly), func(keyValue *mvccpb.KeyValue) bool {
			if isReplaced := visitPuts(keyValue.Key); proceed && !isReplaced {
				proceed = visit(keyValue)
			}
			return proceed
		}); scanErr != nil || !proceed {
			return cmp.Or(scanErr, err)
		}
	}
	visitPuts(nil)
	return err
}

// Count implements mvcc.Reader.
func (o *overlay) Count(query mvcc.Query) (count int64, err error) {
	if query.Revision > 0 {
		return o.Reader.Count(query)
	}
	span := newKeySpan(query.Key, query.End)
	for _, part := range o.subtractDeleted(span) {
		partCount, err := o.Reader.Count(part.toQuery(o.baseRevision, true))
		if err != nil {
			return 0, err
		}
		count += partCount
	}
	first, end := o.findPuts(span)
	for _, put := range o.puts[first:end] {
		if !put.isInBase || o.isDeleted(put.keyValue.Key) {
			count++
		}
	}
	return count, nil
}

// ScanAndCount implements mvcc.Reader.
func (o *overlay) ScanAndCount(query mvcc.Query, visit func(*mvccpb.KeyValue) bool) (int64, error) {
	if err := o.Scan(query, visit); err != nil {
		return 0, err
	}
	return o.Count(query)
}
