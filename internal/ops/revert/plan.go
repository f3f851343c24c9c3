// Package revert returns keys of a running cluster to an earlier state, through the API.
package revert

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

// Options configures NewPlan.
type Options struct {
	Client *clientv3.Client
	// Source, unless nil, is the bucket of the same cluster. A replay then runs here, and not on a member.
	Source *replay.Source
	Keys   keyrange.Range
	Target replay.Point
	// LastUndoneRevision, unless 0, selects only the keys that differ between it and Target, which is a revision.
	LastUndoneRevision int64
	// PreviewRevision is the state that the plan replaces. Zero selects the current one.
	PreviewRevision int64
	IncludesLeased  bool
	// TransactionLimit is the cluster's.
	TransactionLimit TransactionSize
	// Directory is empty, and must outlive the plan.
	Directory string
}

// Action is what a revert does to a key.
type Action string

// The actions.
const (
	Create Action = "create"
	Update Action = "update"
	Delete Action = "delete"
	// SkipLeased leaves a key that has a lease in either state.
	SkipLeased Action = "skip-leased"
	// SkipChanged leaves a key that has changed since the undone revisions, or since the preview.
	SkipChanged Action = "skip-changed"
	// SkipTooLarge leaves a key whose conditional write exceeds the cluster's limit.
	SkipTooLarge Action = "skip-too-large"
)

func (a Action) isWrite() bool { return a == Create || a == Update || a == Delete }

// Step is a key that differs between the preview and the target. A state without the key has nil.
type Step struct {
	Action          Action
	Key             []byte
	Preview, Target *mvccpb.KeyValue
}

// Plan is a function of its revisions, except that it creates no key that was deleted after them.
type Plan struct {
	options Options
	// undone is the preview, unless Options.LastUndoneRevision is set.
	preview, target, undone snapshot
	// deletions is nil if no key is to be created.
	deletions *deletionTracker
}

// NewPlan reads the states, and changes nothing. The plan can be applied until ctx ends.
func NewPlan(ctx context.Context, options Options) (_ *Plan, err error) {
	p := &Plan{options: options}
	snapshots := snapshotSet{options: &p.options, byRevision: map[int64]snapshot{}}
	if last := options.LastUndoneRevision; last != 0 {
		if p.undone, err = snapshots.takeSnapshot(ctx, replay.Point{Revision: last}, options.Target.Revision); err != nil {
			return nil, err
		}
	}
	if p.target, err = snapshots.takeSnapshot(ctx, options.Target, 0); err != nil {
		return nil, err
	}
	// This comes last, because a replay may take minutes.
	previewRevision := options.PreviewRevision
	if previewRevision == 0 {
		if previewRevision, err = options.readRevision(ctx); err != nil {
			return nil, err
		}
	}
	if minRevision := max(p.target.revision, p.undone.revision); previewRevision < minRevision {
		return nil, fmt.Errorf("the preview's revision %d precedes the target's revision %d", previewRevision, minRevision)
	}
	if p.preview, err = snapshots.takeSnapshot(ctx, replay.Point{Revision: previewRevision}, 0); err != nil {
		return nil, err
	}
	p.undone = cmp.Or(p.undone, p.preview)
	summary, err := p.Summarize(func(Step) error { return ctx.Err() })
	if err == nil && summary.Counts[Create] > 0 {
		p.deletions, err = startDeletionTracker(ctx, &p.options, p.undone.revision)
	}
	return p, err
}

func (o *Options) readRevision(ctx context.Context) (int64, error) {
	response, err := o.Client.Get(ctx, string(o.Keys.Key), clientv3.WithCountOnly())
	for attemptCount := 1; isTransient(err) && attemptCount < maxAttemptCount; attemptCount++ {
		if err = (scheduler.System{}).Sleep(ctx, retryDelay); err == nil {
			response, err = o.Client.Get(ctx, string(o.Keys.Key), clientv3.WithCountOnly())
		}
	}
	if err != nil {
		return 0, fmt.Errorf("read the current revision: %w", err)
	}
	return response.Header.Revision, nil
}

// wasDeleted ignores the deletions after the plan, so that all scans agree. The writer checks those.
func (p *Plan) wasDeleted(key []byte) bool {
	if p.deletions == nil {
		return false
	}
	revision := p.deletions.findDeletion(key)
	return revision != 0 && revision <= p.deletions.plannedRevision
}

// ScanSteps visits the steps in key order.
func (p *Plan) ScanSteps(visit func(Step) error) error {
	var readers [3]*snapshotReader
	for index, taken := range []snapshot{p.preview, p.target, p.undone} {
		reader, err := taken.open()
		if err != nil {
			return err
		}
		defer reader.file.Close()
		readers[index] = reader
	}
	for {
		var key []byte
		for _, reader := range readers {
			if reader.err != nil {
				return reader.err
			} else if next := reader.current; next != nil && (key == nil || bytes.Compare(next.Key, key) < 0) {
				key = next.Key
			}
		}
		if key == nil {
			return nil
		}
		step, undone := Step{Key: key, Preview: readers[0].takeKey(key), Target: readers[1].takeKey(key)}, readers[2].takeKey(key)
		if isEquivalent(undone, step.Target) || isEquivalent(step.Preview, step.Target) {
			continue
		}
		step.Action = p.selectAction(step, undone)
		if err := visit(step); err != nil {
			return err
		}
	}
}

func (p *Plan) selectAction(step Step, undone *mvccpb.KeyValue) Action {
	switch {
	case step.Preview.GetModRevision() != undone.GetModRevision(), step.Preview == nil && p.wasDeleted(step.Key):
		return SkipChanged
	case !p.options.IncludesLeased && (step.Preview.GetLease() != 0 || step.Target.GetLease() != 0):
		return SkipLeased
	case !(TransactionSize{}).addStep(step).fitsIn(p.options.TransactionLimit):
		return SkipTooLarge
	case step.Target == nil:
		return Delete
	case step.Preview == nil:
		return Create
	}
	return Update
}

// isEquivalent ignores revisions and versions, which a write through the API cannot restore.
func isEquivalent(a, b *mvccpb.KeyValue) bool {
	return (a == nil) == (b == nil) && bytes.Equal(a.GetValue(), b.GetValue()) && a.GetLease() == b.GetLease()
}
