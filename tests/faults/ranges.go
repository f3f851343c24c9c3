package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	fillBatchSize     = 128
	fillConcurrency   = 8
	maxRoundsPerLease = 3
	// A lease must outlast every fault, because the model has no expiry.
	rangeLeaseTTL     = 3600
	rangeReadInterval = 20 * time.Millisecond
	rangeRowLimit     = 3
	// racingPutCount puts are sent with each deletion, and as many after it.
	racingPutCount = 8
)

// rangeWorkload fills one key range and deletes most of it, again and again,
// so that puts and deletions follow a deletion whose work may be unfinished.
type rangeWorkload struct {
	*Recorder
	keyPrefix string
	all       historycheck.Span
	// deletionRevision is the revision of the last large deletion.
	deletionRevision atomic.Int64
}

func (r *Recorder) startRangeDeletions(startRevision int64) {
	w := &rangeWorkload{Recorder: r, keyPrefix: r.rootPrefix + "range/", all: historycheck.Span{Limit: r.config.RangeKeyCount}}
	w.deletionRevision.Store(startRevision)
	r.updateHistory(func(h *historycheck.History) { h.Ranges.KeyCount = r.config.RangeKeyCount })
	var watches []*watchProgress
	for _, member := range r.members[:2] {
		progress := r.addWatchProgress("range on " + member.name)
		watches = append(watches, progress)
		r.observers.start(func(ctx context.Context) { w.recordChanges(ctx, member, startRevision, progress.revision.Store) })
	}
	// This watch reads the deletion from a member's history.
	r.workload.repeat(time.Second, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, maxShortWatchTime)
		defer cancel()
		w.recordChanges(ctx, drawElement(r.members), w.deletionRevision.Load(), func(int64) {})
	})
	r.workload.repeat(retryInterval, w.runLease)
	r.workload.repeat(rangeReadInterval, func(context.Context) { r.workload.start(w.readRandomSpan) })
	r.finishSteps = append(r.finishSteps, func(ctx context.Context) error {
		last, err := w.executeWrite(w.newPut(historycheck.Span{Limit: 1}, 0))
		if err != nil {
			return err
		}
		for _, member := range r.members {
			if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
				return w.executeRead(ctx, member, historycheck.RangeRead{Span: w.all, RowLimit: fillBatchSize, IsCurrent: true})
			}); err != nil {
				return fmt.Errorf("read the range from %s: %w", member.name, err)
			}
		}
		return waitForWatches(ctx, watches, last.Revision)
	})
}

// runLease ignores errors, because writes fail only once the recorder closes. Its
// later rounds attach deleted keys to the lease that they had before.
func (w *rangeWorkload) runLease(ctx context.Context) {
	lease := 1 + rand.Int64N(1<<62)
	if w.sendUntilAcknowledged(func(ctx context.Context, member *session) error {
		_, err := pb.NewLeaseClient(member.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: lease, TTL: rangeLeaseTTL})
		return err
	}) != nil {
		return
	}
	for range 1 + rand.N(maxRoundsPerLease) {
		w.runRound(ctx, lease)
	}
	_, _ = w.executeWrite(historycheck.RangeWrite{Kind: historycheck.Revoke, Span: w.all, Lease: lease})
}

func (w *rangeWorkload) runRound(ctx context.Context, lease int64) {
	var fills []historycheck.RangeWrite
	for first := 0; first < w.all.Limit; first += fillBatchSize {
		fills = append(fills, w.newPut(historycheck.Span{First: first, Limit: min(first+fillBatchSize, w.all.Limit)}, drawElement([]int64{0, 0, 0, lease})))
	}
	w.executeWrites(ctx, fills, fillConcurrency)
	w.readAttachedKeys(ctx, lease)

	drawPuts := func() (puts []historycheck.RangeWrite) {
		for range racingPutCount {
			puts = append(puts, w.newPut(w.drawSpan(fillBatchSize), drawElement([]int64{0, lease})))
		}
		return puts
	}
	margin := w.all.Limit / 20
	deletion := historycheck.RangeWrite{Kind: historycheck.Delete, Span: historycheck.Span{First: rand.N(margin), Limit: w.all.Limit - rand.N(margin)}}
	w.executeWrites(ctx, slices.Insert(drawPuts(), rand.N(racingPutCount), deletion), racingPutCount+1)
	w.readAttachedKeys(ctx, lease)
	w.executeWrites(ctx, append(drawPuts(), historycheck.RangeWrite{Kind: historycheck.Delete, Span: w.drawSpan(w.all.Limit)}), racingPutCount+1)
	w.readAttachedKeys(ctx, lease)
}

func (w *rangeWorkload) drawSpan(maxLength int) historycheck.Span {
	first := rand.N(w.all.Limit)
	return historycheck.Span{First: first, Limit: min(first+1+rand.N(maxLength), w.all.Limit)}
}

func (w *rangeWorkload) newPut(span historycheck.Span, lease int64) historycheck.RangeWrite {
	return historycheck.RangeWrite{Kind: historycheck.Put, Span: span, Value: w.valueCount.Add(1), Lease: lease}
}

func (w *rangeWorkload) formatRowKey(index int) string {
	return fmt.Sprintf("%s%08d", w.keyPrefix, index)
}

// parseRow leaves a number that does not parse at 0, which the checks then report.
func (w *rangeWorkload) parseRow(keyValue *mvccpb.KeyValue) historycheck.Row {
	index, _ := strconv.Atoi(strings.TrimPrefix(string(keyValue.GetKey()), w.keyPrefix))
	value, _ := strconv.ParseInt(string(keyValue.GetValue()), 10, 64)
	return historycheck.Row{
		Index: index, Value: value, Lease: keyValue.GetLease(),
		CreateRevision: keyValue.GetCreateRevision(), ModRevision: keyValue.GetModRevision(), Version: keyValue.GetVersion(),
	}
}

// executeWrites begins no write after ctx ends.
func (w *rangeWorkload) executeWrites(ctx context.Context, writes []historycheck.RangeWrite, concurrency int) {
	runConcurrently(writes, concurrency, func(write historycheck.RangeWrite) {
		if ctx.Err() == nil {
			_, _ = w.executeWrite(write)
		}
	})
}

func (w *rangeWorkload) executeWrite(write historycheck.RangeWrite) (historycheck.RangeWrite, error) {
	// A transaction also counts the keys that its own deletion has left.
	isTransaction, remainingCount := write.Kind == historycheck.Delete && rand.N(2) == 0, 0
	write.Start = w.getTime()
	err := w.sendUntilAcknowledged(func(ctx context.Context, member *session) error {
		deletion := clientv3.OpDelete(w.formatRowKey(write.First), clientv3.WithRange(w.formatRowKey(write.Limit)))
		var operations []clientv3.Op
		switch {
		case write.Kind == historycheck.Revoke:
			response, err := pb.NewLeaseClient(member.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: write.Lease})
			write.Revision = response.GetHeader().GetRevision()
			return err
		case write.Kind == historycheck.Put:
			for index := write.First; index < write.Limit; index++ {
				operations = append(operations, clientv3.OpPut(w.formatRowKey(index), strconv.FormatInt(write.Value, 10), clientv3.WithLease(clientv3.LeaseID(write.Lease))))
			}
		case isTransaction:
			operations = []clientv3.Op{deletion, clientv3.OpGet(w.keyPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())}
		default:
			response, err := member.Do(ctx, deletion)
			if err == nil {
				write.Revision, write.DeletedCount = response.Del().Header.Revision, int(response.Del().Deleted)
			}
			return err
		}
		response, err := member.Txn(ctx).Then(operations...).Commit()
		if err == nil {
			write.Revision, write.DeletedCount = response.Header.Revision, int(response.Responses[0].GetResponseDeleteRange().GetDeleted())
			remainingCount = int(response.Responses[len(operations)-1].GetResponseRange().GetCount())
		}
		return err
	})
	if err != nil {
		return write, fmt.Errorf("write %+v: %w", write, err)
	}
	write.End = w.getTime()
	w.updateHistory(func(h *historycheck.History) {
		h.Ranges.Writes = append(h.Ranges.Writes, write)
		if isTransaction {
			h.Ranges.Reads = append(h.Ranges.Reads, historycheck.RangeRead{Span: w.all, Interval: write.Interval, Revision: write.Revision, Count: remainingCount})
		}
	})
	w.observeRevision(write.Revision)
	if write.DeletedCount >= historycheck.LargeDeletionKeyCount {
		w.deletionRevision.Store(write.Revision)
		for range 2 * len(w.members) {
			w.workload.start(w.readRandomSpan)
		}
	}
	return write, nil
}

// readRandomSpan reads one key, a part or all, at present, stale, or around the last large deletion.
func (w *rangeWorkload) readRandomSpan(ctx context.Context) {
	read := historycheck.RangeRead{Span: drawElement([]historycheck.Span{w.all, w.drawSpan(w.all.Limit), w.drawSpan(1), w.drawSpan(1)}), RowLimit: rand.N(rangeRowLimit + 1)}
	switch rand.N(4) {
	case 0:
		read.Revision = w.deletionRevision.Load() - rand.Int64N(2)
	case 1, 2:
		read.IsCurrent = true
	}
	_ = w.callRandomMember(ctx, requestTimeout, func(ctx context.Context, member *session) error { return w.executeRead(ctx, member, read) })
}

// executeRead is stale unless read has IsCurrent or a Revision.
func (w *rangeWorkload) executeRead(ctx context.Context, member *session, read historycheck.RangeRead) error {
	options := []clientv3.OpOption{clientv3.WithRev(read.Revision), clientv3.WithLimit(int64(read.RowLimit))}
	if read.Limit > read.First+1 {
		options = append(options, clientv3.WithRange(w.formatRowKey(read.Limit)))
	}
	if read.RowLimit == 0 {
		options = append(options, clientv3.WithCountOnly())
	}
	if !read.IsCurrent && read.Revision == 0 {
		options = append(options, clientv3.WithSerializable())
	}
	read.Endpoint, read.Start = member.name, w.getTime()
	response, err := member.Get(ctx, w.formatRowKey(read.First), options...)
	if err != nil {
		return err
	}
	read.End, read.Count = w.getTime(), int(response.Count)
	if read.Revision == 0 {
		read.Revision = response.Header.Revision
	}
	for _, keyValue := range response.Kvs {
		read.Rows = append(read.Rows, w.parseRow(keyValue))
	}
	w.updateHistory(func(h *historycheck.History) { h.Ranges.Reads = append(h.Ranges.Reads, read) })
	return nil
}

// readAttachedKeys needs no write to be in flight, so that the last one decides the answer.
func (w *rangeWorkload) readAttachedKeys(ctx context.Context, lease int64) {
	read := historycheck.RangeRead{Span: w.all, Lease: lease, Revision: w.highestRevision.Load()}
	runConcurrently(w.members, len(w.members), func(member *session) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if response, err := member.TimeToLive(ctx, clientv3.LeaseID(lease), clientv3.WithAttachedKeys()); err == nil {
			read := read
			read.Endpoint, read.Count = member.name, len(response.Keys)
			w.updateHistory(func(h *historycheck.History) { h.Ranges.Reads = append(h.Ranges.Reads, read) })
		}
	})
}

func (w *rangeWorkload) recordChanges(ctx context.Context, member *session, startRevision int64, onRevision func(int64)) {
	watch := historycheck.RangeWatch{Name: fmt.Sprintf("%s from %v", member.name, w.getTime()), StartRevision: startRevision}
	for response := range member.Watch(ctx, w.keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(startRevision), clientv3.WithPrevKV()) {
		for index, event := range response.Events {
			if index == 0 || event.Kv.ModRevision != response.Events[index-1].Kv.ModRevision {
				watch.Changes = append(watch.Changes, historycheck.Change{Revision: event.Kv.ModRevision})
				onRevision(event.Kv.ModRevision)
			}
			watch.Changes[len(watch.Changes)-1].AddEvent(w.parseRow(event.Kv), w.parseRow(event.PrevKv))
		}
	}
	w.updateHistory(func(h *historycheck.History) { h.Ranges.Watches = append(h.Ranges.Watches, watch) })
}
