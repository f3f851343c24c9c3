package workload

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/dev/workload/transport"
)

const (
	// progressInterval keeps the resume revision of quiet watches ahead of compaction.
	progressInterval = 10 * time.Second
	progressWatchID  = -1
	drainInterval    = 500 * time.Millisecond
	// createBatchCount create requests share a write. One write for each saturates the generator when a zone's clients move.
	createBatchCount = 64
)

var (
	errWatchEnded  = errors.New("the server has ended a watch")
	watchResponses = sync.Pool{New: func() any { return new(watchResponse) }}
)

// streamWatches creates or resumes the client's watches on one stream and
// checks their events until the stream fails. It calls onCreated once all exist.
func (c *client) streamWatches(ctx context.Context, session *session, onCreated func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.openStream(ctx, session, pb.Watch_Watch_FullMethodName)
	if err != nil {
		return
	}
	startRevisions := make([]int64, len(c.watches))
	for index := range c.watches {
		startRevisions[index] = c.watches[index].getStartRevision()
	}
	var isCreated atomic.Bool
	go c.sendWatchRequests(ctx, stream, startRevisions, &isCreated)

	pendingCount := len(c.watches)
	_ = stream.Consume(func(data []byte) error { // The caller opens a new stream after any error.
		response := watchResponses.Get().(*watchResponse)
		defer watchResponses.Put(response)
		if err := response.Decode(data); err != nil {
			return err
		}
		if !c.handleWatchResponse(response) {
			return errWatchEnded
		}
		if response.Created {
			if pendingCount--; pendingCount == 0 {
				isCreated.Store(true)
				onCreated()
			}
		}
		return nil
	})
}

// handleWatchResponse reports whether the stream can go on.
func (c *client) handleWatchResponse(response *watchResponse) bool {
	revision := response.Header.GetRevision()
	if response.WatchId == progressWatchID && !response.Created {
		for index := range c.watches {
			c.run.checker.checkWatchProgress(&c.watches[index], revision)
		}
		c.watchProgress.raiseTo(revision)
		return true
	}
	recorder := c.getRecorder(classWatch)
	if response.WatchId < 1 || response.WatchId > int64(len(c.watches)) {
		recorder.recordError(errorWatchCanceled)
		return false
	}
	w := &c.watches[response.WatchId-1]
	switch {
	case response.CompactRevision != 0:
		// The history is gone, so every watch that needed it starts anew.
		for index := range c.watches {
			if other := &c.watches[index]; other == w || other.getStartRevision() < response.CompactRevision {
				recorder.recordError(errorWatchCompacted)
				*other = watch{target: other.target}
			}
		}
		return false
	case response.Canceled:
		recorder.recordError(errorWatchCanceled)
		return false
	case response.Created && w.delivered == 0:
		w.delivered = revision
	case response.Created:
		w.position = w.getStartRevision() - 1
	}
	c.handleEvents(w, response.Events)
	return true
}

// sendWatchRequests ignores send errors, which the stream's receiver also gets.
func (c *client) sendWatchRequests(ctx context.Context, stream *transport.Stream, startRevisions []int64, isCreated *atomic.Bool) {
	requests := make([]proto.Message, 0, createBatchCount)
	for index, group := range c.watchGroups {
		key, end := c.run.keys.formatRange(group)
		create := &pb.WatchCreateRequest{WatchId: int64(index + 1), Key: key, RangeEnd: end, StartRevision: startRevisions[index]}
		requests = append(requests, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		if len(requests) == createBatchCount || index == len(c.watchGroups)-1 {
			if stream.Send(requests...) != nil {
				return
			}
			requests = requests[:0]
		}
	}
	progress := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	interval, draining := progressInterval, c.run.draining
	for delay := rand.N(interval); ; delay = interval {
		select {
		case <-ctx.Done():
			return
		case <-draining:
			interval, draining = drainInterval, nil
		case <-time.After(delay):
		}
		// An earlier response would not cover the watches still being created.
		if isCreated.Load() && stream.Send(progress) != nil {
			return
		}
	}
}

func (c *client) handleEvents(w *watch, events []*mvccpb.Event) {
	checker, recorder, now := c.run.checker, c.getRecorder(classWatch), c.run.clock.getTime()
	var previous *mvccpb.KeyValue
	for _, event := range events {
		pair := event.Kv
		rank, ok := checker.checkKey(w.target.group, pair.GetKey())
		if !ok {
			continue
		}
		// A preload transaction changes several keys, in key order, in one revision.
		if pair.ModRevision != previous.GetModRevision() || bytes.Compare(pair.Key, previous.GetKey()) <= 0 {
			checker.checkWatchEvent(w, pair.ModRevision)
		}
		previous = pair
		checker.revision.raiseTo(pair.ModRevision)
		if event.Type == mvccpb.Event_DELETE {
			checker.checkObservation(rank, observeAbsent(pair.ModRevision))
		} else if header, ok := checker.checkValue(pair); ok {
			checker.checkVersion(rank, pair.ModRevision, pair.ModRevision, header.checksum)
			// Only this process's writes are timed, so no clock offset enters the figure.
			if header.writerID == c.run.writerID {
				recorder.recordSuccess(header.sendTime, now)
				continue
			}
		}
		recorder.untimedCount.Add(1)
	}
}

// drainWatches waits until every stream reports progress up to the last
// acknowledged write, which exposes events missing at the end of the run.
func (r *run) drainWatches(ctx context.Context) {
	revision := r.checker.revision.Load()
	close(r.draining)
	ctx, cancel := context.WithTimeout(ctx, 2*r.config.RequestTimeout)
	defer cancel()
	for _, c := range r.clients {
		for len(c.watches) > 0 && c.watchProgress.Load() < revision {
			if !sleepFor(ctx, retryDelay) {
				c.getRecorder(classWatch).recordError(errorWatchBehind)
				break
			}
		}
	}
}
