package migrate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/ops/etcdsnapshot"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

const (
	// maintenanceInterval is the time between two looks at what etcd's events do not carry.
	maintenanceInterval = 2 * time.Second
	// maxUnstagedBytes bounds the changes that remain to be uploaded during the cut-over.
	maxUnstagedBytes = 16 << 20
	cleanUpTimeout   = time.Minute
)

// FollowOptions configures Follow.
type FollowOptions struct {
	Options
	Source Etcd
	// Each value from CutOverRequests asks Follow to finish.
	CutOverRequests <-chan os.Signal
	// OnCaughtUp is called once, when a cut-over would first be short.
	OnCaughtUp func()
}

// follower copies a running etcd into a local state, and that state into the bucket.
type follower struct {
	FollowOptions
	reserved *reservedStore
	importer *state.EventImporter
	upload   *seedUpload
	changes  clientv3.WatchChan
	// cancelWatch ends changes.
	cancelWatch context.CancelFunc
	// permissions are those of the last snapshot.
	permissions   *auth.State
	unstagedBytes int
	// largestBytes is the size of the largest key and value so far.
	largestBytes int64
}

// Follow creates a cluster from an etcd that keeps running, with the history that etcd has.
// It returns what etcd held at the cut-over, when it no longer changed, and the cluster's revision.
//
// Members wait for the prefix until then. After an error it deletes its objects, if the prefix is still its own.
func Follow(ctx context.Context, options FollowOptions) (summary state.Summary, revision int64, err error) {
	f := &follower{FollowOptions: options}
	if f.reserved, err = reserveStore(ctx, f.Options, cluster.MembersWait); err != nil {
		return summary, 0, err
	}
	var final sourceStatus
	if err := f.reserved.runGuarded(ctx, func(ctx context.Context) (err error) {
		final, err = f.followUntilCutOver(ctx)
		return err
	}); errors.Is(err, cluster.ErrReservationLost) {
		return summary, 0, err
	} else if err != nil {
		return summary, 0, errors.Join(err, f.reserved.deleteObjects(ctx, f.Options))
	}
	fitRequestLimit(&f.Identity.InitialSettings, f.largestBytes, f.Logger)
	if err := f.reserved.activatePrefix(ctx, f.Options); err != nil {
		return summary, 0, err
	}
	// No check can close the interval before the operator fences etcd, but this one reports a writer that was only pausing.
	if status, err := f.Source.readStatus(ctx); err != nil {
		f.Logger.Warn("cannot check etcd once more after the cut-over", "error", err)
	} else if difference := final.describeDifference(status); difference != "" {
		return summary, 0, fmt.Errorf("the cluster is active, but lacks a change that etcd has accepted since the cut-over: %s", difference)
	}
	return state.Summary{Revision: final.revision, KeyCount: final.keyCount, LeaseTTLs: final.leaseTTLs, Auth: f.permissions}, f.importer.GetStats().Revision, nil
}

func (f *follower) followUntilCutOver(ctx context.Context) (final sourceStatus, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The watch precedes the snapshot, so that no compaction can separate them. The client buffers its events meanwhile.
	revision, err := f.Source.readRevision(ctx)
	if err != nil {
		return final, err
	}
	f.startWatch(ctx, revision)
	machine, err := f.loadSnapshot(ctx)
	if err != nil {
		return final, err
	}
	defer func() { err = errors.Join(err, machine.Close()) }()
	// The snapshot is one member's local state, which can be behind the revision that another member reported.
	if snapshotRevision := f.importer.GetStats().Revision; snapshotRevision < revision {
		f.startWatch(ctx, snapshotRevision)
	}
	f.upload = newSeedUpload(f.Options, f.reserved, machine)
	// The second round uploads what has arrived during the first, which is the long one.
	for range 2 {
		if err := f.catchUpAndStage(ctx); err != nil {
			return final, err
		}
	}
	f.OnCaughtUp()

	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for loggedAt := time.Now(); err == nil; {
		select {
		case response, isOpen := <-f.changes:
			err = f.applyResponse(ctx, response, isOpen)
		case <-ticker.C:
			if err = f.runMaintenance(ctx); time.Since(loggedAt) >= progressInterval {
				loggedAt = time.Now()
				stats := f.importer.GetStats()
				f.Logger.Info("following etcd", "revision", stats.Revision, "compacted_revision", stats.CompactedRevision, "keys", stats.KeyCount)
			}
		case <-f.CutOverRequests:
			if final, err = f.prepareCutOver(ctx); err == nil {
				return final, f.publishCheckpoint(ctx)
			} else if errors.Is(err, errSourceUnsettled) {
				f.Logger.Error("refusing the cut-over, and following on (stop etcd's writers, and request it again)", "error", err)
				err = nil
			}
		}
	}
	return final, err
}

// downloadSnapshot passes a new snapshot to use, and deletes it afterwards.
func (f *follower) downloadSnapshot(ctx context.Context, use func(path string) error) error {
	path := filepath.Join(f.Directory, "etcd.db")
	defer os.Remove(path)
	if err := f.Source.SaveSnapshot(ctx, path); err != nil {
		return err
	}
	return use(path)
}

// loadSnapshot creates the state at etcd's oldest revision, and replays the snapshot's history on it.
func (f *follower) loadSnapshot(ctx context.Context) (machine *state.Machine, err error) {
	err = f.downloadSnapshot(ctx, func(path string) error {
		snapshot, err := etcdsnapshot.Open(path, etcdsnapshot.Options{SeparatesHistory: true})
		if err != nil {
			return err
		}
		defer snapshot.Close()
		summary := snapshot.GetSummary()
		measured := &measuredContents{Contents: snapshot}
		if machine, err = createState(ctx, f.Options, summary.Revision, measured); err != nil {
			return err
		}
		f.importer, f.permissions, f.largestBytes = state.NewEventImporter(machine), summary.Auth, measured.largestBytes.Load()
		replay := newProgress(f.Logger, "replaying etcd's history", "events", snapshot.CountHistory())
		return snapshot.ScanHistory(func(events []*mvccpb.Event) error {
			replay.addCount(len(events))
			return errors.Join(ctx.Err(), f.applyEvents(events))
		})
	})
	if err != nil && machine != nil {
		return nil, errors.Join(err, machine.Close())
	}
	return machine, err
}

func (f *follower) applyEvents(events []*mvccpb.Event) error {
	for _, event := range events {
		size := len(event.Kv.Key) + len(event.Kv.Value)
		f.unstagedBytes, f.largestBytes = f.unstagedBytes+size, max(f.largestBytes, int64(size))
	}
	return f.importer.ApplyEvents(events)
}

// applyThrough applies events until the importer has revision.
func (f *follower) applyThrough(ctx context.Context, revision int64) error {
	for f.importer.GetStats().Revision < revision {
		response, isOpen := <-f.changes
		if err := f.applyResponse(ctx, response, isOpen); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) catchUpAndStage(ctx context.Context) error {
	revision, err := f.Source.readRevision(ctx)
	if err != nil {
		return err
	}
	if err := f.applyThrough(ctx, revision); err != nil {
		return err
	}
	return f.stageCheckpoint(ctx)
}

func (f *follower) stageCheckpoint(ctx context.Context) error {
	f.unstagedBytes = 0
	return f.upload.stage(ctx)
}

// runMaintenance does ahead of the cut-over what would lengthen it. etcd may be unreachable
// meanwhile, because the watch resumes by itself and the cut-over asks again.
func (f *follower) runMaintenance(ctx context.Context) error {
	var compactedRevision int64
	member, sourceErr := f.Source.dialCurrentMember(ctx, withoutLeases)
	if sourceErr == nil {
		defer member.Close()
		compactedRevision, sourceErr = member.findCompactedRevision(ctx, f.importer.GetStats())
	}
	if sourceErr == nil {
		if err := f.importer.Compact(compactedRevision); err != nil {
			return err
		}
		var status authStatus
		if status, sourceErr = member.readAuthStatus(ctx); sourceErr == nil && status.isContradicting(f.permissions) {
			sourceErr = f.reloadAuth(ctx)
		}
	}
	if sourceErr != nil && ctx.Err() == nil {
		f.Logger.Warn("cannot read etcd's compaction or users, and will try again", "error", sourceErr)
	}
	if f.unstagedBytes < maxUnstagedBytes {
		return nil
	}
	return f.stageCheckpoint(ctx)
}

// reloadAuth needs a whole snapshot, because no other call returns password hashes.
func (f *follower) reloadAuth(ctx context.Context) error {
	f.Logger.Info("reading etcd's users and roles from a new snapshot")
	return f.downloadSnapshot(ctx, func(path string) error {
		permissions, err := etcdsnapshot.ReadAuth(path)
		if err == nil {
			f.permissions = permissions
		}
		return err
	})
}
