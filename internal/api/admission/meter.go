package admission

import (
	"context"
	"time"
)

const (
	// minMeteredCost is the work that a Meter collects before it pays.
	minMeteredCost = 16 * operationBytes
	// minMeteredBytes is the output that it collects on a saturated link. Each stream may exceed the link's rate by that much.
	minMeteredBytes = 4 << 10
)

// Meter paces the work of a long call, such as the events of a watch stream. One goroutine uses it.
type Meter struct {
	controller *Controller
	caller     Caller
	// unpaidCost is due at HeavyReads, and unpaidBytes at Events.
	unpaidCost, unpaidBytes int64
	// paidAt is a value of classifier.now.
	paidAt int64
}

// NewMeter returns the Meter of one call.
func (c *Controller) NewMeter(caller Caller) *Meter { return &Meter{controller: c, caller: caller} }

// Pay counts cost as a read. It blocks while the caller is heavy and above its share, and reports whether it did. It never refuses.
func (m *Meter) Pay(ctx context.Context, cost int64) (hasWaited bool) {
	c := m.controller
	now := c.classifier.now.Load()
	// A small payment now and then shows that the member has a light caller.
	if m.unpaidCost += cost; m.unpaidCost < minMeteredCost && now-m.paidAt < int64(time.Second) {
		return false
	}
	cost, m.unpaidCost, m.paidAt = m.unpaidCost, 0, now
	return c.payForRead(ctx, m.caller, cost)
}

// PayForEvents is Pay for a watch response with byteCount bytes of events. It also blocks while the link has no room for them.
func (m *Meter) PayForEvents(ctx context.Context, cost int64, byteCount int) (hasWaited bool) {
	hasWaited = m.Pay(ctx, cost)
	m.unpaidBytes += int64(byteCount)
	// Without a limit the payments only measure the throughput, so they are as rare as those of Pay.
	if byteCount == 0 || m.unpaidCost > 0 && (m.unpaidBytes < minMeteredBytes || !m.controller.IsLinkSaturated()) {
		return hasWaited
	}
	demand := Demand{Events: m.unpaidBytes}
	m.unpaidBytes = 0
	return m.controller.payDebt(ctx, m.caller, demand) || hasWaited
}

// WaitForDebts blocks a heavy caller until its connection has paid what Charge has added. It never refuses.
func (c *Controller) WaitForDebts(ctx context.Context, getCaller func() Caller) {
	if c.gates[HeavyReads].waitingCount.Load() > 0 {
		c.payForRead(ctx, getCaller(), 1)
	}
}

func (c *Controller) payForRead(ctx context.Context, caller Caller, cost int64) (hasWaited bool) {
	demand := Demand{HeavyReads: cost}
	c.Classify(caller, &demand)
	return c.payDebt(ctx, caller, demand)
}

func (c *Controller) payDebt(ctx context.Context, caller Caller, demand Demand) (hasWaited bool) {
	if c.TryAdmit(&demand) {
		return false
	}
	isPaid := make(chan struct{})
	c.advance(newDebt(ctx, caller, demand, func(error) { close(isPaid) }))
	<-isPaid
	return true
}

// StartScan waits for the turn of one slice of a long read, which does about cost. FinishScan follows unless it fails.
func (c *Controller) StartScan(ctx context.Context, caller Caller, cost int64) error {
	demand := Demand{HeavyReads: cost, Scans: 1}
	if c.Classify(caller, &demand); c.TryAdmit(&demand) {
		return nil
	}
	for {
		result := make(chan error, 1)
		c.advance(newDebt(ctx, caller, demand, func(err error) { result <- err }))
		// A read that has begun is not refused, so a cost that has expired is not paid.
		if err := <-result; err != ErrOverloaded { //nolint:errorlint // The gates do not wrap it.
			return err
		}
		demand[HeavyReads] = 0
	}
}

// FinishScan passes the turn on at once, because a slice is as short as dispatchInterval.
func (c *Controller) FinishScan() {
	c.ReleaseSlot(Scans)
	c.dispatchGate(time.Now(), Scans)
}
