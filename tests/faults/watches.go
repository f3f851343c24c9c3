package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	progressInterval   = 300 * time.Millisecond
	shortWatchCount    = 3
	maxShortWatchTime  = 2 * time.Second
	maxShortWatchDelta = 300
)

// watchProgress has the revision of the last event of a watch that lasts for the whole run.
type watchProgress struct {
	name     string
	revision atomic.Int64
}

func (r *Recorder) addWatchProgress(name string) *watchProgress {
	progress := &watchProgress{name: name}
	r.permanentWatches = append(r.permanentWatches, progress)
	return progress
}

// startWatches gives each session a watch for the whole run, which clientv3
// resumes by itself. Short watches start in the past or the future on any member.
func (r *Recorder) startWatches(startRevision int64) {
	allKeys := historycheck.KeyRange{Key: r.prefix, IsPrefix: true}
	var watches []*watchProgress
	for _, session := range r.sessions {
		progress := r.addWatchProgress("keys on " + session.name)
		watches = append(watches, progress)
		r.observers.start(func(ctx context.Context) {
			r.recordWatch(ctx, session, allKeys, startRevision, progress.revision.Store)
		})
		r.observers.repeat(progressInterval, func(ctx context.Context) {
			_ = session.RequestProgress(ctx) // It fails only when ctx ends.
		})
	}
	r.finishSteps = append(r.finishSteps, func(ctx context.Context) error { return r.completeEventLog(ctx, watches) })
	for range shortWatchCount {
		r.workload.repeat(retryInterval, func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, rand.N(maxShortWatchTime))
			defer cancel()
			revision := max(startRevision, r.highestRevision.Load()+maxShortWatchDelta/10-rand.Int64N(maxShortWatchDelta))
			r.recordWatch(ctx, drawElement(r.sessions), drawElement([]historycheck.KeyRange{allKeys, r.drawKey()}), revision, func(int64) {})
		})
	}
}

func (r *Recorder) recordWatch(ctx context.Context, session *session, keyRange historycheck.KeyRange, startRevision int64, onRevision func(int64)) {
	watch := r.runWatch(ctx, session, keyRange, startRevision, onRevision)
	r.updateHistory(func(h *historycheck.History) { h.Watches = append(h.Watches, watch) })
}

func (r *Recorder) runWatch(ctx context.Context, session *session, keyRange historycheck.KeyRange, startRevision int64, onRevision func(int64)) historycheck.Watch {
	watch := historycheck.Watch{Name: fmt.Sprintf("%s from %v", session.name, r.getTime()), KeyRange: keyRange, StartRevision: startRevision}
	for response := range session.Watch(ctx, keyRange.Key, append(buildRangeOptions(keyRange, startRevision), clientv3.WithPrevKV())...) {
		if err := response.Err(); err != nil {
			if ctx.Err() == nil && response.CompactRevision == 0 {
				watch.Error = err.Error()
			}
			continue
		}
		recorded := historycheck.WatchResponse{Time: r.getTime(), Revision: response.Header.GetRevision()}
		for _, event := range response.Events {
			recorded.Events = append(recorded.Events, historycheck.Event{KeyValue: convertKeyValue(event.Kv), Previous: convertKeyValue(event.PrevKv)})
			onRevision(event.Kv.ModRevision)
		}
		watch.Responses = append(watch.Responses, recorded)
	}
	return watch
}

// completeEventLog makes a last write, and waits until the watches have passed every recorded revision.
func (r *Recorder) completeEventLog(ctx context.Context, watches []*watchProgress) error {
	var last historycheck.Response
	if err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
		last, err = r.execute(ctx, drawElement(r.members), r.newPut(r.drawKey()))
		return err
	}); err != nil {
		return fmt.Errorf("last write: %w", err)
	}
	return waitForWatches(ctx, watches, last.Revision)
}

func waitForWatches(ctx context.Context, watches []*watchProgress, revision int64) error {
	for _, watch := range watches {
		for watch.revision.Load() < revision {
			if !sleep(ctx, retryInterval) {
				return fmt.Errorf("the watch of %s is at revision %d, expected %d", watch.name, watch.revision.Load(), revision)
			}
		}
	}
	return nil
}
