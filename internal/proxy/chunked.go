package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// minStalledRangeCount exempts a single slow reader, which holds at most half of a member's memory for streamed reads.
const minStalledRangeCount = 2

var errRangeStalled = status.Error(codes.Unavailable, "tailrace: the proxy ended an unread RangeStream, because another caller waited for the member's memory")

// serverStream is the progress of a forwarded stream.
type serverStream struct {
	callerNumber  uint64
	memberAddress string
	cancel        context.CancelCauseFunc
	hasResponse   atomic.Bool
	// sendStartTime is nil unless a response is being sent to the caller.
	sendStartTime atomic.Pointer[time.Time]
}

func (s *serverStream) isStalled() bool {
	startTime := s.sendStartTime.Load()
	return startTime != nil && time.Since(*startTime) >= stallTimeout
}

// rangeStreams has the *serverStream of each RangeStream as a key. Each holds memory on its member that all callers share.
type rangeStreams struct{ sync.Map }

// evictWhileWaiting ends the stalled streams of other callers on the member of waiting, until waiting has its first response.
// A RangeStream cannot resume, so a slow reader keeps its stream while no other caller waits.
func (r *rangeStreams) evictWhileWaiting(ctx context.Context, waiting *serverStream) {
	for sleep(ctx, stallTimeout); ctx.Err() == nil && !waiting.hasResponse.Load(); sleep(ctx, stallTimeout) {
		r.evictStalledStreams(waiting)
	}
}

func (r *rangeStreams) evictStalledStreams(waiting *serverStream) {
	stalledCallers, stalledCount := map[uint64]bool{}, 0
	for key := range r.Range {
		if stream := key.(*serverStream); stream.memberAddress == waiting.memberAddress && stream.callerNumber != waiting.callerNumber && stream.isStalled() {
			stalledCallers[stream.callerNumber] = true
			stalledCount++
		}
	}
	if stalledCount < minStalledRangeCount {
		return
	}
	for key := range r.Range {
		// The queued streams of such a caller would take the released memory.
		if stream := key.(*serverStream); stream.memberAddress == waiting.memberAddress && stalledCallers[stream.callerNumber] && (stream.isStalled() || !stream.hasResponse.Load()) {
			stream.cancel(errRangeStalled)
			r.Delete(key)
		}
	}
}
