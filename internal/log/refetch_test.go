package log

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

func newUnlinkedProtocol() *protocol {
	p := newProtocol(Config{MemberID: 1, SegmentSize: 1024, Logger: slog.New(slog.DiscardHandler)}, rand.NewPCG(1, 1), &intake{}, 1)
	p.pinAndObserveEmptyLog()
	return p
}

// answerFetch sends a GET of s, and ends it with err at once.
func (p *protocol) answerFetch(s *slot, err error) {
	p.fetch(s, false)
	p.handleFetchResult(fetchResult{fetchRequest: p.effects.fetches[len(p.effects.fetches)-1], err: err})
}

func TestPollsDoNotLengthenBackoffOfDownload(t *testing.T) {
	p := newUnlinkedProtocol()
	s := p.getSlot(1)
	for range 6 {
		p.answerFetch(s, objectstore.ErrNotFound)
	}
	p.markOccupied(s, 0)
	p.answerFetch(s, objectstore.ErrThrottled)
	require.Equal(t, p.now+initialLatency, p.computeFetchTime(s))
}

func TestFailedDownloadDoesNotWaitForQueues(t *testing.T) {
	p := newUnlinkedProtocol()
	p.flow.own.Update(flow.MaxDelay, p.now)
	s := p.getSlot(2)
	p.markOccupied(s, 0)
	p.answerFetch(s, objectstore.ErrThrottled)
	require.Equal(t, p.now+initialLatency, p.computeFetchTime(s))
	p.fetch(s, false)
	require.Greater(t, p.computeFetchTime(s), p.now+p.flow.getMargin(), "time of a hedge")
}

// The delay would slow the member's claims, so that it loses further races.
func TestLostRacesShowUploadDelayOnlyIfLinkMayBeTheCause(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(p *protocol)
		hasDelay bool
	}{
		"no upload is answered": {func(*protocol) {}, true},
		"an upload is fast":     {func(p *protocol) { p.flow.store.ObserveUpload(flow.BulkBytes, 30*time.Millisecond, p.now) }, false},
		"the member is behind":  {func(p *protocol) { p.frontier = 2 * logformat.ClaimWindow }, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newUnlinkedProtocol()
			p.addToPool(&pooledBatch{Batch: logformat.Batch{Payload: make([]byte, flow.BulkBytes)}, isOwn: true, claimCount: maxSpeculativeClaims})
			p.now += 2 * flow.MaxDelay
			p.contention.observeForeignEntry(2, p.now)
			p.updatePlan()
			p.flow.store.ObserveProbe(p.now)
			test.prepare(p)
			require.Equal(t, test.hasDelay, p.measureUploadDelay() > 0)
		})
	}
}
