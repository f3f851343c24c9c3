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

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

// progressRequestInterval repeats a progress request, which a watch that is behind ignores.
const progressRequestInterval = 100 * time.Millisecond

// deletionTracker follows the deletions of the selected keys after a revision. An absent key has no revision, so
// neither a state nor a comparison shows that it was created and deleted again.
type deletionTracker struct {
	options *Options
	// plannedRevision is the current one at the start, and caughtUp is closed once the tracker has reached it or failed.
	plannedRevision int64
	caughtUp        chan struct{}
	markCaughtUp    func()

	mutex sync.Mutex
	// firstDeletions has the revision of each key's first deletion.
	firstDeletions map[string]int64
	err            error
}

// startDeletionTracker returns once it has the deletions after baseRevision so far. It follows the later ones until ctx ends.
func startDeletionTracker(ctx context.Context, options *Options, baseRevision int64) (_ *deletionTracker, err error) {
	t := &deletionTracker{options: options, caughtUp: make(chan struct{}), firstDeletions: map[string]int64{}}
	t.markCaughtUp = sync.OnceFunc(func() { close(t.caughtUp) })
	if t.plannedRevision, err = options.readRevision(ctx); err != nil {
		return nil, err
	}
	go func() {
		defer t.markCaughtUp()
		err := t.followDeletions(ctx, baseRevision)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.err = fmt.Errorf("follow the deletions after revision %d: %w", baseRevision, err)
	}()
	<-t.caughtUp
	_, err = t.findDeletion(nil)
	return t, err
}

// findDeletion returns 0 if key was not deleted.
func (t *deletionTracker) findDeletion(key []byte) (revision int64, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.firstDeletions[string(key)], t.err
}

func (t *deletionTracker) addDeletion(key []byte, revision int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.firstDeletions[string(key)] = cmp.Or(t.firstDeletions[string(key)], revision)
}

// followDeletions returns only an error.
func (t *deletionTracker) followDeletions(ctx context.Context, revision int64) error {
	for {
		var err error
		if revision, err = t.watchDeletions(ctx, revision); !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		slog.Info("replaying the log for later deletions of the keys to create, because they are compacted", "after_revision", revision)
		if revision, err = t.replayDeletions(ctx, revision); err != nil {
			return err
		}
	}
}

// watchDeletions returns the revision through which it has added the deletions after baseRevision.
func (t *deletionTracker) watchDeletions(ctx context.Context, baseRevision int64) (revision int64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, keys := t.options.Client, t.options.Keys
	// The watch includes baseRevision, because one that starts at the compacted revision can lack its deletions.
	responses := client.Watch(ctx, string(keys.Key), clientv3.WithRange(string(keys.End)), clientv3.WithRev(baseRevision), clientv3.WithFilterPut(), clientv3.WithFragment())
	ticker := time.NewTicker(progressRequestInterval)
	defer ticker.Stop()
	for revision = baseRevision; ; {
		select {
		case <-ticker.C:
			if err := client.RequestProgress(ctx); err != nil {
				return revision, err
			}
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
				if revision = max(revision, response.Header.Revision); revision >= t.plannedRevision {
					t.markCaughtUp()
				}
			}
		}
	}
}

// replayDeletions is watchDeletions for compacted revisions. It returns at the end of the log.
func (t *deletionTracker) replayDeletions(ctx context.Context, baseRevision int64) (revision int64, err error) {
	o := t.options
	if revision, err = o.readRevision(ctx); err != nil {
		return 0, err
	}
	sources := history.Sources{Client: o.Client, Bucket: o.Source, Directory: o.Directory, OlderChanges: adminpb.ChangesRequest_REPLAY}
	return revision, history.List(ctx, sources, history.Query{Filter: replay.Filter{Keys: o.Keys}, FirstRevision: baseRevision + 1, Visit: func(change history.Change) error {
		if change.IsDeletion() {
			t.addDeletion(change.Key, change.Revision)
		}
		return nil
	}})
}
