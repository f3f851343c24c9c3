package retry

import (
	"context"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Only a second connection tells a slow one from a slow link. As in a replay of the log, the GET with the most bytes stays.

const (
	// A body that is less than half received gets a hedge firstHedgeDelay after its first bytes, and whenever its age has doubled.
	firstHedgeDelay = 2 * time.Second
	// A hedge has hedgeTimeout, plus two round trips, to overtake. That bounds what it takes of a slow link.
	hedgeTimeout = time.Second
)

// hedgedGet is one attempt to read key.
type hedgedGet struct {
	store Store
	key   string
	// cancel ends all of its GETs.
	cancel context.CancelFunc

	mutex sync.Mutex
	// The first bytes arrived at startedAt. hedgeDelay is 0 until then.
	startedAt, hedgeDelay time.Duration
	maxReceivedBytes      int64
	// body is that of a hedge, once isComplete.
	body       []byte
	isComplete bool
}

// getWithHedges makes one attempt. A GET that receives nothing is left to its timeout.
func (s Store) getWithHedges(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := s.Scheduler.WithCancel(ctx)
	defer cancel()
	g := &hedgedGet{store: s, key: key, cancel: cancel}
	body, err := s.Store.Get(objectstore.WithProgress(ctx, func(receivedBytes, totalBytes int64) {
		if g.observeProgress(receivedBytes, totalBytes) {
			s.Scheduler.Go(func() { g.runHedge(ctx) })
		}
	}), key)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err != nil && g.isComplete {
		return g.body, nil
	}
	return body, err
}

// observeProgress takes the progress of the first GET, and reports whether a hedge is due.
func (g *hedgedGet) observeProgress(receivedBytes, totalBytes int64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.store.Scheduler.Now()
	if g.maxReceivedBytes = max(g.maxReceivedBytes, receivedBytes); g.hedgeDelay == 0 {
		g.startedAt, g.hedgeDelay = now, firstHedgeDelay
	}
	if now-g.startedAt < g.hedgeDelay {
		return false
	}
	g.hedgeDelay = 2 * (now - g.startedAt)
	return totalBytes < 0 || g.maxReceivedBytes < totalBytes/2
}

func (g *hedgedGet) runHedge(ctx context.Context) {
	var ownBytes int64
	ctx, cancel := g.store.Scheduler.WithExtensibleTimeout(ctx, hedgeTimeout+2*g.store.Clock.GetLatency(), func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return ownBytes >= g.maxReceivedBytes
	})
	defer cancel()
	body, err := g.store.Store.Get(objectstore.WithProgress(ctx, func(receivedBytes, _ int64) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		ownBytes, g.maxReceivedBytes = receivedBytes, max(g.maxReceivedBytes, receivedBytes)
	}), g.key)
	if err == nil {
		g.mutex.Lock()
		g.body, g.isComplete = body, true
		g.mutex.Unlock()
		g.cancel()
	}
}
