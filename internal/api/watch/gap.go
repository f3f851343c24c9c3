package watch

import (
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// skipGap refers all watchers to the history for the revisions through the last
// gap event in changes, and returns the changes that follow it.
func (h *Hub) skipGap(changes []mvcc.Event) []mvcc.Event {
	index := len(changes) - 1
	for index >= 0 && !changes[index].IsGap {
		index--
	}
	if index < 0 {
		return changes
	}
	h.indexMutex.Lock()
	defer h.indexMutex.Unlock()
	previous := h.window.Load()
	span := revisionSpan{first: previous.revision + 1, last: changes[index].Kv.ModRevision}
	var streams []*stream
	h.index.visitAll(func(g *group) {
		for _, w := range g.watchers {
			if w.stream.markPending(w, span) {
				streams = append(streams, w.stream)
			}
		}
		g.lastRevision = span.last
	})
	h.window.Store(newEmptyWindow(span.last))
	close(previous.superseded)
	for _, s := range streams {
		wakeup.Notify(s.wakeup)
	}
	return changes[index+1:]
}
