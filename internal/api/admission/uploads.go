package admission

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	// uploadHoldTime is the time in which the admitted uploads should arrive and pass LogSpace. It is well below
	// the wait at which that gate refuses them, and above a round trip on a congested link.
	uploadHoldTime = 500 * time.Millisecond
	// minUploadWindow lets the next upload arrive while one waits.
	minUploadWindow = 32 << 10
	// Writes of up to smallUploadBytes cost too little of the link to start the limit.
	smallUploadBytes = 4 << 10
	// uploadLimitPeriod is the time for which uploads stay limited after the last sign of an overload.
	uploadLimitPeriod = 5 * time.Second
)

// Uploads admits large writes by their length, before their clients send them. It keeps their
// backlog at the clients, and replaces no gate of the Controller (journal/upload-admission.md).
type Uploads struct {
	controller *Controller
	// overloaded has the waits of LogSpace, and applies while IsLimited.
	overloaded uploadGate
	// limitedUntil is a time.Duration since the Controller's creation.
	limitedUntil atomic.Int64
	hasWaiters   chan struct{}

	mutex sync.Mutex
	// At other times only a connection with a backlog of its own asks. backlogged has a gate for each,
	// with the waits of a heavy caller, because its window follows that client's link. It is nil once Run has ended.
	backlogged map[any]*uploadGate
}

type uploadGate struct {
	gate
	uploads uploadWindow
}

func (g *uploadGate) tryTake(cost int64) bool { return g.uploads.tryTake(cost) }

func (g *uploadGate) refill(now time.Time) {
	if g.uploads.refill(now); g.resource == LogSpace {
		g.batches.refill(now) // It limits nothing here, but shortens the waits while the links are congested.
	}
}

// uploadWindow limits the cost of the admitted uploads to what has been used in the last uploadHoldTime.
// So it doubles in each round trip while they are held for less, and shrinks while they are held for longer.
type uploadWindow struct {
	heldCost, recentCost atomic.Int64
	decayedAt            time.Time
	// roundTrip extends uploadHoldTime, because the admitted uploads are in no queue for that long.
	roundTrip time.Duration
	// With usesRounds, all admitted uploads arrive before the next round begins. The client then has nothing
	// else to send, so it sends all its renewals. roundEndsAt is the zero time once a round has filled the window.
	usesRounds  bool
	roundEndsAt time.Time
}

func (w *uploadWindow) tryTake(cost int64) bool {
	heldCost := w.heldCost.Load()
	if heldCost == 0 {
		w.roundEndsAt = w.decayedAt.Add(uploadHoldTime)
	}
	if heldCost >= max(w.recentCost.Load(), minUploadWindow) || w.usesRounds && !w.decayedAt.Before(w.roundEndsAt) {
		w.roundEndsAt = time.Time{}
		return false
	}
	w.heldCost.Add(cost)
	return true
}

// release does not count a refused write, whose short hold would open the window in an overload.
func (w *uploadWindow) release(cost int64, isUsed bool) {
	if w.heldCost.Add(-cost); isUsed {
		w.recentCost.Add(cost)
	}
}

func (w *uploadWindow) refill(now time.Time) {
	if elapsed := now.Sub(w.decayedAt); elapsed > 0 {
		w.recentCost.Add(int64(float64(w.recentCost.Load()) * math.Expm1(-elapsed.Seconds()/(uploadHoldTime+w.roundTrip).Seconds())))
		w.decayedAt = now
	}
}

// ClientLink is transport.ClientLink.
type ClientLink struct {
	RoundTrip      time.Duration
	BytesPerSecond float64
	HasRenewals    bool
}

// NewUploads returns the Uploads in front of c. The caller must call Run.
func NewUploads(c *Controller) *Uploads {
	u := &Uploads{controller: c, hasWaiters: make(chan struct{}, 1), backlogged: map[any]*uploadGate{}}
	u.overloaded.initialize(LogSpace, c.regulator.config)
	u.overloaded.limit = &u.overloaded
	return u
}

// IsLimited reports whether every large write needs Admit.
func (u *Uploads) IsLimited() bool {
	return int64(time.Since(u.controller.createdAt)) < u.limitedUntil.Load()
}

func (u *Uploads) extendLimit() {
	u.limitedUntil.Store(int64(time.Since(u.controller.createdAt) + uploadLimitPeriod))
}

// ObserveWrite follows the arrival of a write of byteCount bytes at the Controller. It reports whether writes wait for the log.
func (u *Uploads) ObserveWrite(byteCount int64) (isLogFull bool) {
	if u.controller.gates[LogSpace].waitingCount.Load() == 0 {
		return false
	}
	if byteCount > smallUploadBytes && (u.IsLimited() || u.controller.regulator.config.AreLinksCongested()) {
		u.extendLimit()
	}
	return true
}

// uploadFlowKey gives the uploads of a connection a queue for each factor of four in size, so that a small one passes a backlog of large ones.
type uploadFlowKey struct {
	connection any
	sizeClass  int
}

// Admit calls resume once, as Controller.Enqueue does. Without an error, one call of release must follow.
func (u *Uploads) Admit(ctx context.Context, caller Caller, byteCount int64, link ClientLink, resume func(release func(isUsed bool), err error)) {
	u.mutex.Lock() // dispatch must not delete the gate before it holds the upload.
	// With several installments, uploads could fill the window while none of them is complete.
	cost, now := min(byteCount, maxInstallment), time.Now()
	g := u.selectGate(caller.Connection, link.RoundTrip, link.BytesPerSecond*float64(cost)/float64(byteCount), now)
	g.uploads.usesRounds = link.HasRenewals && g != &u.overloaded
	caller.Connection = uploadFlowKey{caller.Connection, bits.Len64(uint64(byteCount)) / 2}
	finish := func(err error) {
		if errors.Is(err, ErrOverloaded) {
			u.controller.gates[g.resource].refusedCount.Add(1)
		}
		if err != nil {
			resume(nil, err)
		} else {
			resume(func(isUsed bool) { g.uploads.release(cost, isUsed) }, nil)
		}
	}
	var err error
	hasPassed := g.refillAndPass(now, cost)
	if !hasPassed {
		_, err = g.enqueue(newWaiter(ctx, caller, Demand{HeavyWrites: cost, LogSpace: cost}, finish, now))
	}
	u.mutex.Unlock()
	if wakeup.Notify(u.hasWaiters); hasPassed || err != nil {
		finish(err)
	}
}

// selectGate starts a connection's window at what its link has just carried. From minUploadWindow, it would take many round trips to get there.
func (u *Uploads) selectGate(connection any, roundTrip time.Duration, costPerSecond float64, now time.Time) *uploadGate {
	if u.IsLimited() || u.backlogged == nil {
		return &u.overloaded
	}
	g := u.backlogged[connection]
	if g == nil {
		g = &uploadGate{gate: gate{resource: HeavyWrites}}
		g.uploads.roundTrip, g.uploads.decayedAt = roundTrip, now
		g.uploads.recentCost.Store(int64(costPerSecond * (uploadHoldTime + g.uploads.roundTrip).Seconds()))
		g.limit, u.backlogged[connection] = g, g
	}
	return g
}

// Run resumes waiting uploads until ctx ends.
func (u *Uploads) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if u.dispatch(time.Now()) {
			time.Sleep(dispatchInterval)
			continue
		}
		select {
		case <-u.hasWaiters:
		case <-ctx.Done():
		}
	}
	u.mutex.Lock()
	stopped := u.overloaded.stop()
	for _, g := range u.backlogged {
		stopped = append(stopped, g.stop()...)
	}
	u.backlogged = nil
	u.mutex.Unlock()
	for _, w := range stopped {
		w.resume(ErrStopped)
	}
}

func (u *Uploads) dispatch(now time.Time) (hasWaiters bool) {
	u.mutex.Lock()
	released := u.overloaded.release(now)
	for connection, g := range u.backlogged {
		released = append(released, g.release(now)...)
		if g.waitingCount.Load() > 0 {
			hasWaiters = true
		} else if g.uploads.heldCost.Load() == 0 && g.uploads.recentCost.Load() < minUploadWindow {
			delete(u.backlogged, connection)
		}
	}
	u.mutex.Unlock()
	for _, w := range released {
		w.resume(w.err)
	}
	return hasWaiters || u.overloaded.waitingCount.Load() > 0
}
