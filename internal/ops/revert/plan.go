// Package revert returns keys of a running cluster to an earlier state, through the API.
package revert

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

// Options configures NewPlan.
type Options struct {
	Source *replay.Source
	// Client reaches the members of Source's cluster.
	Client *clientv3.Client
	Keys   keyrange.Range
	Target replay.Point
	// PreviewRevision is the state that the plan replaces. Zero selects the current one.
	PreviewRevision int64
	IncludesLeased  bool
	// IsReadOnly is set if the plan will not be applied. NewPlan then appends no command to the log.
	IsReadOnly bool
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
	// SkipChanged leaves a key that has changed since the preview. Only Plan.Apply reports it.
	SkipChanged Action = "skip-changed"
	// SkipTooLarge leaves a key whose conditional write exceeds the cluster's limit. Only Plan.Apply reports it.
	SkipTooLarge Action = "skip-too-large"
)

// Step is a key that differs between the preview and the target. A state without the key has nil.
type Step struct {
	Action          Action
	Key             []byte
	Preview, Target *mvccpb.KeyValue
}

// Plan is the difference between two revisions, so the same revisions always give the same plan.
type Plan struct {
	options          Options
	preview, target  snapshot
	transactionLimit transactionSize
}

// NewPlan reads both states, and changes nothing.
func NewPlan(ctx context.Context, options Options) (_ *Plan, err error) {
	p := &Plan{options: options}
	if p.target, err = options.takeSnapshot(ctx, filepath.Join(options.Directory, "target"), options.Target); err != nil {
		return nil, err
	}
	// This comes second, because a replay may take minutes.
	previewRevision := options.PreviewRevision
	if previewRevision == 0 {
		response, err := options.Client.Get(ctx, string(options.Keys.Key), clientv3.WithCountOnly())
		if err != nil {
			return nil, fmt.Errorf("read the current revision: %w", err)
		}
		previewRevision = response.Header.Revision
	}
	if previewRevision < p.target.revision {
		return nil, fmt.Errorf("the preview's revision %d precedes the target's revision %d", previewRevision, p.target.revision)
	}
	if p.preview, err = options.takeSnapshot(ctx, filepath.Join(options.Directory, "preview"), replay.Point{Revision: previewRevision}); err != nil {
		return nil, err
	}
	p.transactionLimit, err = options.findTransactionLimit(ctx)
	return p, err
}

// ScanSteps visits the steps in key order.
func (p *Plan) ScanSteps(visit func(Step) error) error {
	preview, err := p.preview.open()
	if err != nil {
		return err
	}
	defer preview.file.Close()
	target, err := p.target.open()
	if err != nil {
		return err
	}
	defer target.file.Close()
	for preview.err == nil && target.err == nil && (preview.current != nil || target.current != nil) {
		step := takeStep(preview, target)
		if isEquivalent(step.Preview, step.Target) {
			continue
		}
		if !p.options.IncludesLeased && (step.Preview.GetLease() != 0 || step.Target.GetLease() != 0) {
			step.Action = SkipLeased
		}
		if err := visit(step); err != nil {
			return err
		}
	}
	return cmp.Or(preview.err, target.err)
}

// takeStep consumes the lowest key of two readers, of which at least one has a key.
func takeStep(preview, target *snapshotReader) Step {
	order := bytes.Compare(preview.current.GetKey(), target.current.GetKey())
	switch {
	case target.current == nil || preview.current != nil && order < 0:
		key := preview.current.Key
		return Step{Action: Delete, Key: key, Preview: preview.take()}
	case preview.current == nil || order > 0:
		key := target.current.Key
		return Step{Action: Create, Key: key, Target: target.take()}
	}
	key := target.current.Key
	return Step{Action: Update, Key: key, Preview: preview.take(), Target: target.take()}
}

// isEquivalent ignores revisions and versions, which a write through the API cannot restore.
func isEquivalent(a, b *mvccpb.KeyValue) bool {
	return (a == nil) == (b == nil) && bytes.Equal(a.GetValue(), b.GetValue()) && a.GetLease() == b.GetLease()
}
