package api

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/api/admission"
)

// journal/renewal-bursts.md has the measurements behind these values.
const (
	// The window halves once a first renewal takes maxFirstRenewalDelay, which leaves most of firstResponseTimeout
	// to the client's own queues. On a slow store, that limit is storeLatencyFactor times the fastest recent commit.
	maxFirstRenewalDelay = 700 * time.Millisecond
	storeLatencyFactor   = 3
	// minGrantWindow is the least size unless the processors cause a backlog of renewals. Then it is the greatest, and a single slot may serve the clients in turn.
	minGrantWindow = 64
	// For backlogPeriod after such a backlog, the window gains only one slot in each monitorInterval. A lease adds
	// its load a third of its TTL after its grant, so faster grants would exceed the capacity before any renewal is slow.
	backlogPeriod = 30 * time.Second
	// grantHoldTime ends the wait for a first renewal, which may go to another member, or never come.
	grantHoldTime = 500 * time.Millisecond
	// grantWindowPeriod is how long a limit outlasts its cause, and how long a commit counts as recent.
	grantWindowPeriod = 10 * time.Second
)

// grantWindow slows the grants down before their first renewals miss firstResponseTimeout. It sets the number of
// slots of the gate Grants. While that is limited, a grant keeps its slot until its first renewal is answered.
type grantWindow struct {
	gates *admission.Controller

	mutex sync.Mutex
	// size is 0 while there is no limit.
	size                 int64
	reducedAt, backlogAt time.Time
	// grantedAt has, by lease ID, the grants that have finished and keep a slot.
	grantedAt map[int64]time.Time
	// maxDelay is that of the first renewals since the last adjustSize.
	maxDelay time.Duration
	// minLatencies are those of the commits in this grantWindowPeriod and the previous one, or 0.
	minLatencies    [2]time.Duration
	periodStartedAt time.Time
}

// finishGrant follows each admission at the gate Grants. id is 0 if the grant has failed.
func (w *grantWindow) finishGrant(id int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isHeld := w.grantedAt[id]; isHeld || id == 0 || w.size == 0 {
		w.gates.ReleaseSlot(admission.Grants)
		return
	}
	if w.grantedAt == nil {
		w.grantedAt = map[int64]time.Time{}
	}
	w.grantedAt[id] = time.Now()
}

// observeFirstRenewal takes the time from the request to its result, and the part of it that the commit took.
func (w *grantWindow) observeFirstRenewal(id int64, delay, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.maxDelay, w.minLatencies[0] = max(w.maxDelay, delay), min(cmp.Or(w.minLatencies[0], latency), latency)
	if _, isHeld := w.grantedAt[id]; isHeld {
		w.releaseSlot(id)
	}
}

func (w *grantWindow) releaseSlot(id int64) {
	delete(w.grantedAt, id)
	w.gates.ReleaseSlot(admission.Grants)
}

// adjustSize runs in each monitorInterval. hasBacklog is the result of renewalQueue.hasBacklog, which a slow store causes too.
func (w *grantWindow) adjustSize(hasBacklog, areProcessorsSaturated bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, gate := time.Now(), w.gates.GetStatistics()[admission.Grants]
	for id, grantedAt := range w.grantedAt {
		if now.Sub(grantedAt) >= grantHoldTime {
			w.releaseSlot(id)
		}
	}
	latest, previous := w.minLatencies[0], w.minLatencies[1]
	minLatency := min(cmp.Or(latest, previous), cmp.Or(previous, latest))
	delayLimit := min(max(maxFirstRenewalDelay, storeLatencyFactor*minLatency), firstResponseTimeout/2)
	minSize, growth := int64(minGrantWindow), w.size/32+minGrantWindow/8
	if hasBacklog && areProcessorsSaturated {
		w.size, w.backlogAt = min(cmp.Or(w.size, math.MaxInt64), minGrantWindow), now
	}
	if now.Sub(w.backlogAt) < backlogPeriod {
		minSize, growth = 1, 1
	}
	switch {
	case hasBacklog || w.maxDelay > delayLimit:
		// The renewals that are answered in the meantime show the previous size.
		if now.Sub(w.reducedAt) > max(w.maxDelay, delayLimit)/2 {
			w.size, w.reducedAt = max(cmp.Or(w.size, gate.InFlightCount)/2, minSize), now
		}
	case w.size == 0:
	case gate.WaitingCount == 0 && now.Sub(w.reducedAt) >= grantWindowPeriod && now.Sub(w.backlogAt) >= backlogPeriod:
		w.size = 0
	case (gate.WaitingCount > 0 || w.size < minGrantWindow) && w.maxDelay < delayLimit*2/3:
		w.size += growth
	}
	w.gates.SetGrantWindow(cmp.Or(w.size, math.MaxInt64))
	if w.maxDelay = 0; now.Sub(w.periodStartedAt) >= grantWindowPeriod {
		w.minLatencies, w.periodStartedAt = [2]time.Duration{0, latest}, now
	}
}
