package revert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

// progressRequestInterval repeats a progress request, which a watch that is behind ignores.
const progressRequestInterval = 100 * time.Millisecond

// deletionTracker follows the deletions of the selected keys after a revision. An absent key has no revision, so
// neither a state nor a comparison shows that it was created and deleted again.
type deletionTracker struct {
	options *Options
	// plannedRevision is the current one at the start.
	plannedRevision int64
	// needsProgress makes the watch ask for progress before its next interval.
	needsProgress chan struct{}

	mutex sync.Mutex
	// firstDeletions has the revision of each key's first deletion. It is complete through revision while no replay is pending.
	firstDeletions     map[string]int64
	revision           int64
	pendingReplayCount int
	err                error
	// changed is closed and replaced at each change of the three fields above.
	changed chan struct{}
}

// startDeletionTracker returns once it has the deletions after baseRevision so far. It follows the later ones until ctx ends.
func startDeletionTracker(ctx context.Context, options *Options, baseRevision int64) (_ *deletionTracker, err error) {
	t := &deletionTracker{options: options, needsProgress: make(chan struct{}, 1), firstDeletions: map[string]int64{}, changed: make(chan struct{})}
	go func() {
		t.publishError(baseRevision, t.followDeletions(ctx, baseRevision))
	}()
	t.plannedRevision, err = t.catchUp(ctx)
	return t, err
}

// catchUp returns the current revision, once the tracker has reached it. Its watch may be on a member that lags.
func (t *deletionTracker) catchUp(ctx context.Context) (int64, error) {
	current, err := t.options.readRevision(ctx)
	if err != nil {
		return 0, err
	}
	for wakeup.Notify(t.needsProgress); ; {
		t.mutex.Lock()
		isComplete, changed, err := t.revision >= current && t.pendingReplayCount == 0, t.changed, t.err
		t.mutex.Unlock()
		if isComplete {
			return current, nil
		} else if err != nil {
			return 0, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (t *deletionTracker) publishChange(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *deletionTracker) publishError(baseRevision int64, err error) {
	t.publishChange(func() {
		t.err = cmp.Or(t.err, fmt.Errorf("follow the deletions after revision %d: %w", baseRevision, err))
	})
}

// findDeletion returns 0 if key was not deleted.
func (t *deletionTracker) findDeletion(key []byte) (revision int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.firstDeletions[string(key)]
}

func (t *deletionTracker) addDeletion(key []byte, revision int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.firstDeletions[string(key)] = min(cmp.Or(t.firstDeletions[string(key)], revision), revision)
}

// followDeletions returns only an error.
func (t *deletionTracker) followDeletions(ctx context.Context, revision int64) error {
	for {
		var err error
		if revision, err = t.watchDeletions(ctx, revision); errors.Is(err, rpctypes.ErrNoLeader) {
			if err := (scheduler.System{}).Sleep(ctx, retryDelay); err != nil {
				return err
			}
			continue // The next stream may reach another member.
		} else if !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		slog.Info("replaying the log for later deletions of the keys to create, because they are compacted", "after_revision", revision)
		baseRevision := revision
		if revision, err = t.options.readRevision(ctx); err != nil {
			return err
		}
		// The watch goes on beside the replay, which may take longer than the history lasts.
		t.publishChange(func() { t.pendingReplayCount++ })
		go func() {
			if err := t.replayDeletions(ctx, baseRevision); err != nil {
				t.publishError(baseRevision, err)
			} else {
				t.publishChange(func() { t.pendingReplayCount-- })
			}
		}()
	}
}

// watchDeletions returns the revision through which it has added the deletions after baseRevision.
func (t *deletionTracker) watchDeletions(ctx context.Context, baseRevision int64) (revision int64, _ error) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	client, keys := t.options.Client, t.options.Keys
	// The watch includes baseRevision, because one that starts at the compacted revision can lack its deletions.
	responses := client.Watch(ctx, string(keys.Key), clientv3.WithRange(string(keys.End)), clientv3.WithRev(baseRevision), clientv3.WithFilterPut(), clientv3.WithFragment())
	ticker := time.NewTicker(progressRequestInterval)
	defer ticker.Stop()
	for revision = baseRevision; ; {
		select {
		case <-ticker.C:
			wakeup.Notify(t.needsProgress)
		case <-t.needsProgress:
			_ = client.RequestProgress(ctx) // A stream that has failed also ends responses, with the cause.
		case response, isOpen := <-responses:
			if !isOpen {
				return revision, cmp.Or(ctx.Err(), errors.New("the client is closed"))
			} else if err := response.Err(); err != nil {
				return revision, err
			}
			for _, event := range response.Events {
				if event.Kv.ModRevision > baseRevision {
					t.addDeletion(event.Kv.Key, event.Kv.ModRevision)
				}
			}
			if response.IsProgressNotify() {
				revision = max(revision, response.Header.Revision)
				t.publishChange(func() { t.revision = max(t.revision, revision) })
			}
		}
	}
}

// replayDeletions adds the deletions after a compacted revision. It returns at the end of the log.
func (t *deletionTracker) replayDeletions(ctx context.Context, baseRevision int64) error {
	for attemptCount := 1; ; attemptCount++ {
		err := t.listDeletions(ctx, baseRevision)
		// A member may still run the replay of the attempt before.
		isRetryable := isTransient(err) || errors.Is(err, objectstore.ErrUnavailable) || status.Code(err) == codes.ResourceExhausted
		if !isRetryable || attemptCount == maxAttemptCount {
			return err
		}
		slog.Warn("repeating the replay for later deletions", "error", err)
		if err := (scheduler.System{}).Sleep(ctx, retryDelay); err != nil {
			return err
		}
		// A default read waits for a member and the store, whereas a replay fails at once.
		if _, err := t.options.readRevision(ctx); err != nil {
			return err
		}
	}
}

func (t *deletionTracker) listDeletions(ctx context.Context, baseRevision int64) error {
	o := t.options
	sources := history.Sources{Client: o.Client, Bucket: o.Source, Directory: o.Directory, OlderChanges: adminpb.ChangesRequest_REPLAY}
	return history.List(ctx, sources, history.Query{Filter: replay.Filter{Keys: o.Keys}, FirstRevision: baseRevision + 1, Visit: func(change history.Change) error {
		if change.IsDeletion() {
			t.addDeletion(change.Key, change.Revision)
		}
		return nil
	}})
}
