package proxy

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// progressBarrierTimeout bounds the wait for a stream whose member is faulty, or whose caller does not read.
	progressBarrierTimeout = 500 * time.Millisecond
	maxQueuedBarrierCount  = 4
)

// progressBarrier asks watch streams to advance all their watches through revision.
type progressBarrier struct {
	revision int64
	deadline time.Time
	// arrivals has room for one value from each stream.
	arrivals chan struct{}
}

// advanceWatches precedes a compaction at revision, so that idle watches can resume on another member right after it.
func (p *proxy) advanceWatches(ctx context.Context, revision int64) {
	timeout := progressBarrierTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	var streams []*watchStream
	for stream := range p.watchStreams.Range {
		streams = append(streams, stream.(*watchStream))
	}
	barrier := progressBarrier{revision, time.Now().Add(timeout), make(chan struct{}, len(streams))}
	for _, stream := range streams {
		select {
		case stream.newBarriers <- barrier:
		default:
			barrier.arrivals <- struct{}{}
		}
	}
	ctx, cancel := context.WithDeadline(ctx, barrier.deadline)
	defer cancel()
	for range streams {
		select {
		case <-barrier.arrivals:
		case <-ctx.Done():
			return
		}
	}
}

// passBarriers reports whether a barrier still waits for progress.
func (s *watchStream) passBarriers() (needsProgress bool) {
	s.barriers = slices.DeleteFunc(s.barriers, func(barrier progressBarrier) bool {
		for _, w := range s.byID {
			if !w.isCompacted && w.nextRevision <= barrier.revision {
				return time.Now().After(barrier.deadline)
			}
		}
		barrier.arrivals <- struct{}{}
		return true
	})
	return len(s.barriers) > 0
}

// compaction is one that a member has acknowledged. A lagging member may still serve the history below it.
type compaction struct {
	clusterID uint64
	revision  int64
}

// coversStart reports whether c, which may be nil, has removed the start revision of request.
// Any other watch can get earlier events from a lagging member too, but does not need them.
func (c *compaction) coversStart(request *pb.WatchCreateRequest) bool {
	return c != nil && request.StartRevision != 0 && request.StartRevision < c.revision
}

// coversFirstEvent reports whether c has removed the first event of response.
func (c *compaction) coversFirstEvent(response *pb.WatchResponse) bool {
	return c.clusterID == response.Header.GetClusterId() && len(response.Events) > 0 && response.Events[0].Kv.ModRevision < c.revision
}
