package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state"
)

// This file answers without a checkpoint. A watch gives the changes, a member says which
// command made each one, and only the entries with those commands are read from the bucket.

// targetChunkBytes is the size of the events whose entries are read together.
const targetChunkBytes = 32 << 20

// watchTimeout is how long the watch may go without progress. A member that has lost the store keeps it open.
const watchTimeout = 10 * time.Second

var errWatchStalled = fmt.Errorf("the watch has not advanced for %v", watchTimeout)

// errNotHeld is returned only before any change is reported.
var errNotHeld = errors.New("the members do not hold this history")

// memberHistory is one query's use of the members.
type memberHistory struct {
	source *replay.Source
	query  Query
	// origins covers the revisions of the query, in order.
	origins     []state.Origins
	hasReported bool
}

func listFromMembers(ctx context.Context, source *replay.Source, client *clientv3.Client, query Query) (err error) {
	h := &memberHistory{source: source, query: query}
	// Successive calls reach different members, and one that has just started remembers little.
	for range client.Endpoints() {
		if h.origins, err = listOrigins(ctx, source, client, query.Filter); err == nil {
			break
		}
	}
	if err == nil && len(h.origins) > 0 {
		err = h.watchChanges(ctx, client)
	}
	if err != nil && !h.hasReported && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", errNotHeld, err)
	}
	return err
}

func listOrigins(ctx context.Context, source *replay.Source, client *clientv3.Client, filter replay.Filter) (origins []state.Origins, _ error) {
	if !filter.Until.IsZero() {
		// A member refuses a date on which the clocks of an entry disagree.
		if _, err := adminpb.NewHistoryClient(client.ActiveConnection()).ListOrigins(ctx, &adminpb.OriginsRequest{AfterDate: filter.Until.UnixMilli(), Limit: 1}); err != nil {
			return nil, err
		}
	}
	request := &adminpb.OriginsRequest{AfterDate: filter.Since.UnixMilli()}
	for lastRevision := int64(math.MaxInt64); request.AfterRevision < lastRevision; {
		response, err := adminpb.NewHistoryClient(client.ActiveConnection()).ListOrigins(ctx, request)
		if err != nil {
			return origins, err
		} else if len(response.Entries) == 0 {
			break
		}
		for _, entry := range response.Entries {
			if len(origins) == 0 {
				if err := source.CheckDate(ctx, filter.Since, entry.Position, entry.Date); err != nil {
					return nil, err
				}
			}
			if !filter.Until.IsZero() && entry.Date > filter.Until.UnixMilli() {
				return origins, source.CheckDate(ctx, filter.Until, entry.Position, entry.Date)
			}
			origins = append(origins, state.Origins{
				Position: entry.Position, Date: entry.Date, BaseRevision: entry.BaseRevision, LastRevision: entry.LastRevision, RevisionCounts: entry.RevisionCounts,
			})
			request = &adminpb.OriginsRequest{AfterRevision: entry.LastRevision}
		}
		lastRevision = min(lastRevision, response.Revision)
	}
	if len(origins) == 0 {
		if err := source.CheckDateAfterLog(ctx, filter.Since.UnixMilli()); err != nil {
			return nil, err
		}
	}
	if !filter.Until.IsZero() {
		return origins, source.CheckDateAfterLog(ctx, filter.Until.UnixMilli())
	}
	return origins, nil
}

// watchChanges uses the stream directly, because clientv3 would buffer all events that are not yet consumed.
func (h *memberHistory) watchChanges(ctx context.Context, client *clientv3.Client) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	stallTimer := time.AfterFunc(watchTimeout, func() { cancel(errWatchStalled) })
	defer func() {
		if stallTimer.Stop(); err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		cancel(nil)
	}()
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	// The watch starts one revision early. At the compacted revision itself, a watch may omit deletions.
	baseRevision, lastRevision := h.origins[0].BaseRevision, h.origins[len(h.origins)-1].LastRevision
	creation := &pb.WatchCreateRequest{Key: h.query.Keys.Key, RangeEnd: h.query.Keys.End, StartRevision: baseRevision, Fragment: true}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}); err != nil {
		return err
	}
	var events []*mvccpb.Event
	for chunkBytes, isComplete := 0, false; !isComplete; {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case response.CompactRevision != 0:
			return fmt.Errorf("the history is compacted up to revision %d", response.CompactRevision)
		case response.Canceled:
			return fmt.Errorf("the watch was cancelled: %s", response.CancelReason)
		case len(response.Events) > 0:
		case !response.Created && response.Header.Revision >= lastRevision:
			isComplete = true
		default:
			// The answer follows every event up to its revision.
			if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}); err != nil {
				return err
			}
		}
		for _, event := range response.Events {
			if isComplete = event.Kv.ModRevision > lastRevision; !isComplete && event.Kv.ModRevision > baseRevision {
				const eventOverhead = 200
				events, chunkBytes = append(events, event), chunkBytes+len(event.Kv.Key)+len(event.Kv.Value)+eventOverhead
			}
		}
		if isComplete || chunkBytes >= targetChunkBytes {
			stallTimer.Stop()
			if err := h.reportEvents(ctx, events); err != nil {
				return err
			}
			events, chunkBytes = nil, 0
		}
		if len(response.Events) > 0 {
			stallTimer.Reset(watchTimeout)
		}
	}
	return nil
}

func (h *memberHistory) findOrigins(event *mvccpb.Event) state.Origins {
	return h.origins[sort.Search(len(h.origins), func(index int) bool { return h.origins[index].LastRevision >= event.Kv.ModRevision })]
}

func (h *memberHistory) reportEvents(ctx context.Context, events []*mvccpb.Event) error {
	for len(events) > 0 {
		positions := make([]uint64, len(events))
		for index, event := range events {
			positions[index] = h.findOrigins(event).Position
		}
		err := h.source.ReadLog(ctx, slices.Values(slices.Compact(positions)), nil, func(record *replay.Record) (_ bool, err error) {
			if record.Err != nil {
				return false, fmt.Errorf("read %s: %w", logformat.FormatName(record.Position), record.Err)
			}
			events, err = h.reportEntry(events, record)
			return true, err
		})
		// Only its entry has the user of a change.
		if !errors.Is(err, replay.ErrTruncated) || h.query.User != "" {
			return err
		}
		firstPosition, err := h.source.FindFirstPosition(ctx)
		for err == nil && len(events) > 0 && h.findOrigins(events[0]).Position < firstPosition {
			events, err = h.reportEntry(events, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reportEntry reports the events that share an entry with the first, and returns the others.
func (h *memberHistory) reportEntry(events []*mvccpb.Event, record *replay.Record) ([]*mvccpb.Event, error) {
	h.hasReported = true
	entry, err := newAttributor(h.findOrigins(events[0]), record)
	for ; err == nil && len(events) > 0 && events[0].Kv.ModRevision <= entry.origins.LastRevision; events = events[1:] {
		err = entry.reportEvent(&h.query, events[0].Type, events[0].Kv)
	}
	return events, err
}
