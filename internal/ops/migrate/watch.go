package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const watchRetryDelay = 500 * time.Millisecond

// startWatch replaces f.changes with the events after revision.
func (f *follower) startWatch(ctx context.Context, revision int64) {
	if f.cancelWatch != nil {
		f.cancelWatch()
	}
	// A member that is cut off from etcd's leader must end the watch, or it would stay silent.
	ctx, f.cancelWatch = context.WithCancel(clientv3.WithRequireLeader(ctx))
	f.changes = f.Source.Client.Watch(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithRev(revision+1), clientv3.WithFragment())
}

// applyResponse applies one value from f.changes, or replaces a watch that has ended.
func (f *follower) applyResponse(ctx context.Context, response clientv3.WatchResponse, isOpen bool) error {
	if !isOpen || response.Err() != nil || ctx.Err() != nil {
		return f.resumeWatch(ctx, cmp.Or(ctx.Err(), response.Err(), errors.New("etcd has closed the watch")))
	}
	var events []*mvccpb.Event
	appliedRevision := f.importer.GetStats().Revision
	for _, event := range response.Events {
		if event.Kv.ModRevision > appliedRevision { // The snapshot has the others.
			events = append(events, event)
		}
	}
	if len(events) == 0 {
		return nil
	}
	return f.applyEvents(events)
}

// resumeWatch starts a new watch unless cause is permanent. clientv3 resumes a watch only after the loss of
// a connection. It ends the watch when its member has no leader, or when an election fails its login.
func (f *follower) resumeWatch(ctx context.Context, cause error) error {
	revision := f.importer.GetStats().Revision
	if ctx.Err() != nil || errors.Is(cause, rpctypes.ErrCompacted) || errors.Is(cause, rpctypes.ErrAuthFailed) {
		return fmt.Errorf("watch etcd after revision %d: %w", revision, cause)
	}
	f.Logger.Warn("etcd has ended the watch, and the import will resume it", "revision", revision, "error", cause)
	if err := (scheduler.System{}).Sleep(ctx, watchRetryDelay); err != nil {
		return err
	}
	f.startWatch(ctx, revision)
	return nil
}
