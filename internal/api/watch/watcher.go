package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// resumedFilter is client.ResumedWatchFilter. Such a watch may start at a compacted
// revision, if the window shows that it has no event before the compaction.
const resumedFilter pb.WatchCreateRequest_FilterType = 1000

// watcher is one open watch. It has no queue of events, only the span of revisions in which it has
// undelivered ones, so its memory does not depend on how far behind its client is.
//
// Invariant: every matching event from startRevision through the revision of the current window is
// either sent or within pending. The dispatcher extends pending before it publishes the window, and
// the stream removes from it only a prefix that it then sends, so there is no gap and no duplicate.
type watcher struct {
	id            int64
	stream        *stream
	group         *group
	startRevision int64
	indexInGroup  int          // guarded by Hub.indexMutex
	pending       revisionSpan // guarded by stream.mutex
	options       watcherOptions
	// minResumeRevision is at most the revision at which clientv3 would resume. stream.turn guards it.
	minResumeRevision int64
	// stream.turn guards isStopped and hasSentEvents.
	isStopped bool
	// hasSentEvents suppresses the next periodic progress response.
	hasSentEvents bool
	// chargedBytes is the watcher's part of its connection's budget.
	chargedBytes int32
}

type watcherOptions struct {
	// compactedRevision is the store's when the watcher was created.
	compactedRevision int64

	noPut, noDelete  bool
	withPrevKV       bool
	fragment         bool
	progressNotify   bool
	hasExplicitStart bool
	isResumed        bool
	// startsAtCreation is set if Connection.TracksPositions has lowered the start to the revision of the create response.
	startsAtCreation bool
}

func parseWatcherOptions(request *pb.WatchCreateRequest, compactedRevision int64) watcherOptions {
	options := watcherOptions{
		compactedRevision: compactedRevision,
		withPrevKV:        request.PrevKv,
		fragment:          request.Fragment,
		progressNotify:    request.ProgressNotify,
		hasExplicitStart:  request.StartRevision != 0,
	}
	for _, filter := range request.Filters {
		switch filter {
		case pb.WatchCreateRequest_NOPUT:
			options.noPut = true
		case pb.WatchCreateRequest_NODELETE:
			options.noDelete = true
		case resumedFilter:
			options.isResumed = true
		}
	}
	return options
}

func (o watcherOptions) excludes(eventType mvccpb.Event_EventType) bool {
	if eventType == mvccpb.Event_DELETE {
		return o.noDelete
	}
	return o.noPut
}

// includesPrevKV reports whether the events of revision carry prev_kv. Those of a revision that was
// compacted before the watch began do not, as in etcd, even if memory still holds the value.
func (o watcherOptions) includesPrevKV(revision int64) bool {
	return o.withPrevKV && revision > o.compactedRevision
}

// acceptsProgress reports whether a progress response may carry revision. Clients resume after
// that revision, so an earlier one would move them before their start.
func (w *watcher) acceptsProgress(revision int64) bool {
	return revision >= w.startRevision || revision == w.startRevision-1 && !w.options.startsAtCreation
}
