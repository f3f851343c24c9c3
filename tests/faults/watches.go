package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/history"
)

const (
	progressInterval   = 300 * time.Millisecond
	shortWatchCount    = 3
	maxShortWatchTime  = 2 * time.Second
	maxShortWatchDelta = 300
)

// startWatches gives each session a watch for the whole run, which clientv3
// resumes by itself. Short watches start in the past or the future on any member.
func (r *Recorder) startWatches(startRevision int64) {
	allKeys := history.KeyRange{Key: r.prefix, IsPrefix: true}
	for _, session := range r.sessions {
		r.observers.start(func(ctx context.Context) {
			r.recordWatch(ctx, session, allKeys, startRevision, session.watchedRevision.Store)
		})
		r.observers.repeat(progressInterval, func(ctx context.Context) {
			_ = session.RequestProgress(ctx) // It fails only when ctx ends.
		})
	}
	for range shortWatchCount {
		r.workload.repeat(retryInterval, func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, rand.N(maxShortWatchTime))
			defer cancel()
			revision := max(startRevision, r.highestRevision.Load()+maxShortWatchDelta/10-rand.Int64N(maxShortWatchDelta))
			r.recordWatch(ctx, drawElement(r.sessions), drawElement([]history.KeyRange{allKeys, r.drawKey()}), revision, func(int64) {})
		})
	}
}

func (r *Recorder) recordWatch(ctx context.Context, session *session, keyRange history.KeyRange, startRevision int64, onRevision func(int64)) {
	watch := history.Watch{Name: fmt.Sprintf("%s from %v", session.name, r.getTime()), KeyRange: keyRange, StartRevision: startRevision}
	for response := range session.Watch(ctx, keyRange.Key, append(buildRangeOptions(keyRange, startRevision), clientv3.WithPrevKV())...) {
		if response.Err() != nil {
			continue
		}
		recorded := history.WatchResponse{Time: r.getTime(), Revision: response.Header.GetRevision()}
		for _, event := range response.Events {
			recorded.Events = append(recorded.Events, history.Event{KeyValue: convertKeyValue(event.Kv), Previous: convertKeyValue(event.PrevKv)})
			onRevision(event.Kv.ModRevision)
		}
		watch.Responses = append(watch.Responses, recorded)
	}
	r.updateHistory(func(h *history.History) { h.Watches = append(h.Watches, watch) })
}

// waitForWatches makes a last write, and so completes the event log up to every recorded revision.
func (r *Recorder) waitForWatches(ctx context.Context) error {
	var last history.Response
	if err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
		last, err = r.execute(ctx, drawElement(r.members), r.newPut(r.drawKey()))
		return err
	}); err != nil {
		return fmt.Errorf("last write: %w", err)
	}
	for _, session := range r.sessions {
		for session.watchedRevision.Load() < last.Revision {
			if !sleep(ctx, retryInterval) {
				return fmt.Errorf("the watch of session %q is at revision %d, expected %d", session.name, session.watchedRevision.Load(), last.Revision)
			}
		}
	}
	return nil
}
