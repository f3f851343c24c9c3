package replay

import (
	"cmp"
	"context"
	"errors"
	"runtime"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// A scan reads ranges of rangeKeyCount keys in parallel. Each range buffers at most pagesPerRange pages.
const (
	rangeKeyCount   = 2048
	pagesPerRange   = 16
	targetPageBytes = 256 << 10
	maxRangeReaders = 16
)

// Contents is what a restore loads. Its values lie in the order in which they were
// written, so a scan reads them at random, and one reader would hold the load back.
type Contents struct {
	*state.Export
	store *mvcc.Store
	// last, if set, is the result of ReadLastSummary.
	last *state.Summary
}

// GetSummary implements state.Contents.
func (c Contents) GetSummary() state.Summary {
	summary := c.Export.GetSummary()
	if c.last != nil {
		summary.Auth = c.last.Auth
		// A raise cannot be undone, so one after the selected revision is omitted, with the settings that may need it.
		if c.last.Settings.FeatureVersion == summary.Settings.FeatureVersion {
			summary.Settings = c.last.Settings
		}
	}
	return summary
}

// SetLastSummary replaces the users, roles and settings with those of last.
func (c *Contents) SetLastSummary(last *state.Summary) { c.last = last }

// ReadLastSummary returns a summary with the users, roles and settings that the cluster had just before the revision after
// revision. Their changes create no revision. Only its apply shows which command creates the next one, so this takes a replay of its own.
func (s *Source) ReadLastSummary(ctx context.Context, parentDirectory string, revision int64) (_ *state.Summary, err error) {
	replayed, err := s.Open(ctx, parentDirectory, Point{Revision: revision, includesNextRevision: true})
	if replayed != nil {
		defer func() { err = errors.Join(err, replayed.Close()) }()
	}
	if err != nil {
		return nil, err
	}
	contents, err := replayed.ExportContents()
	if err != nil {
		return nil, err
	}
	defer contents.Close()
	return new(contents.GetSummary()), nil
}

// ExportContents returns the contents of s, which must not advance until they are closed.
func (s *State) ExportContents() (Contents, error) {
	export, err := s.Export(auth.Identity{User: auth.RootName})
	return Contents{Export: export, store: s.Store()}, err
}

// keyPages carries the keys of one range, in order. It is closed at the end of the range, or after an error.
type keyPages struct {
	pages chan []*mvccpb.KeyValue
	err   error
}

// ScanKeys implements state.Contents.
func (c Contents) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	view, err := c.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	ranges := make(chan *keyPages, min(runtime.GOMAXPROCS(0), maxRangeReaders))
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		defer close(ranges)
		return splitKeys(view, func(query mvcc.Query) bool {
			added := &keyPages{pages: make(chan []*mvccpb.KeyValue, pagesPerRange)}
			group.Go(func() error { return added.read(ctx, view, query) })
			return send(ctx, ranges, added)
		})
	})
	group.Go(func() error {
		for current := range ranges {
			for page := range current.pages {
				for _, keyValue := range page {
					if err := visit(keyValue); err != nil {
						return err
					}
				}
			}
			if current.err != nil {
				return current.err
			}
		}
		return nil
	})
	return group.Wait()
}

// splitKeys visits consecutive ranges that cover all keys, until visit returns false. It reads no value.
func splitKeys(view *mvcc.View, visit func(mvcc.Query) bool) error {
	start, unbounded := []byte{0}, []byte{0}
	keyCount, proceed := 0, true
	err := view.Scan(mvcc.Query{Key: start, End: unbounded, KeysOnly: true}, func(keyValue *mvccpb.KeyValue) bool {
		if keyCount++; keyCount%rangeKeyCount == 0 {
			proceed, start = visit(mvcc.Query{Key: start, End: keyValue.Key}), keyValue.Key
		}
		return proceed
	})
	if err == nil && proceed {
		visit(mvcc.Query{Key: start, End: unbounded})
	}
	return err
}

func (p *keyPages) read(ctx context.Context, view *mvcc.View, query mvcc.Query) error {
	defer close(p.pages)
	var page []*mvccpb.KeyValue
	pageBytes := 0
	flush := func() bool {
		full := page
		page, pageBytes = nil, 0
		return send(ctx, p.pages, full)
	}
	err := view.Scan(query, func(keyValue *mvccpb.KeyValue) bool {
		page, pageBytes = append(page, keyValue), pageBytes+len(keyValue.Key)+len(keyValue.Value)
		return pageBytes < targetPageBytes || flush()
	})
	flush()
	p.err = cmp.Or(err, ctx.Err())
	return err
}

// send returns false if ctx ends first.
func send[Value any](ctx context.Context, channel chan<- Value, value Value) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
