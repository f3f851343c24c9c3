package checkpoint

import (
	"context"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// timerSlack is the lateness of a timer that the next transfer makes up for.
	timerSlack = 2 * time.Millisecond
	// A read that is maxRangeLateness behind minBodyRate gets its remaining bytes at once.
	maxRangeLateness = 500 * time.Millisecond
)

func computeTransferTime(byteCount int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

// rateLimiter spaces reads of local files evenly.
type rateLimiter struct {
	scheduler      scheduler.Scheduler
	bytesPerSecond float64

	mutex    sync.Mutex
	nextTime time.Duration
}

func (l *rateLimiter) waitFor(ctx context.Context, byteCount int64) error {
	l.mutex.Lock()
	now := l.scheduler.Now()
	delay := max(l.nextTime-now, 0)
	l.nextTime = now + delay + computeTransferTime(byteCount, l.bytesPerSecond)
	l.mutex.Unlock()
	return l.scheduler.Sleep(ctx, delay)
}

// linkPacer admits the transfers in one direction of the member's link, in order of arrival. It allows no burst, because
// a burst is what delays the log's requests on the same link. A nil linkPacer admits everything at once.
//
// While logYield has a limit, that decides alone, and also paces the bodies. The
// rateController is for a link on which the log measures no queue, as when it is idle.
type linkPacer struct {
	scheduler     scheduler.Scheduler
	transferEnded scheduler.Signal
	getLogBytes   func() int64
	hasLogQueue   func() bool

	mutex      sync.Mutex
	controller rateController
	yield      logYield
	// lastAdmission opens once the last caller of waitForAdmission has returned.
	lastAdmission scheduler.Latch
	nextTime      time.Duration
	inFlightBytes int64
}

type pacedTransferKey struct{}

// pacedTransfer is guarded by the mutex of its pacer.
type pacedTransfer struct {
	pacer       *linkPacer
	unsentBytes int64
	// dueAt is when the body's bytes so far would have been sent at minBodyRate.
	dueAt time.Duration
	// wasLimited is set if logYield had a limit, so that the latency says nothing about the link.
	wasLimited bool
}

func newLinkPacer(tasks scheduler.Scheduler, getLogBytes func() int64, hasLogQueue func() bool) *linkPacer {
	pacer := &linkPacer{scheduler: tasks, getLogBytes: getLogBytes, hasLogQueue: hasLogQueue, transferEnded: tasks.NewSignal(), lastAdmission: tasks.NewLatch()}
	pacer.lastAdmission.Open()
	return pacer
}

// beginUpload precedes the transfers of a checkpoint that needs targetRate bytes a second, and keeps minRate beside a congested log.
func (p *linkPacer) beginUpload(targetRate, minRate int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.beginUpload(float64(targetRate), p.scheduler.Now())
	p.yield.beginUpload(float64(targetRate), float64(min(minRate, targetRate)), p.scheduler.Now())
}

// runTransfer calls transfer, which moves byteCount bytes, once it is admitted.
func (p *linkPacer) runTransfer(ctx context.Context, byteCount int64, transfer func(context.Context) error) error {
	if p == nil {
		return transfer(ctx)
	}
	paced := &pacedTransfer{pacer: p, unsentBytes: byteCount}
	if err := p.waitForAdmission(ctx, paced); err != nil {
		return err
	}
	startTime := p.scheduler.Now()
	err := transfer(objectstore.WithBodyPacer(context.WithValue(ctx, pacedTransferKey{}, paced), paced.waitForBytes))
	p.mutex.Lock()
	now := p.scheduler.Now()
	p.yield.advanceTo(now, p.hasLogQueue)
	p.chargeBytes(paced, paced.unsentBytes) // The next transfer waits for the bytes of a store that has ignored the pace.
	if p.inFlightBytes -= byteCount; err == nil {
		p.yield.deliveredBytes += float64(byteCount)
		if p.controller.ceiling.observeLog(p.getLogBytes(), now); paced.wasLimited {
			p.controller.beginRound(now)
		} else {
			p.controller.observeTransfer(byteCount, startTime, now)
		}
	}
	p.mutex.Unlock()
	p.transferEnded.Notify()
	return err
}

// chargeBytes requires the mutex.
func (p *linkPacer) chargeBytes(paced *pacedTransfer, byteCount int64) {
	sentBytes := min(byteCount, paced.unsentBytes) // A retry sends the body again.
	paced.unsentBytes, paced.wasLimited = paced.unsentBytes-sentBytes, paced.wasLimited || p.yield.isLimited()
	p.yield.unsentBytes -= sentBytes
	p.yield.chargeBytes(byteCount)
}

// waitForBytes is an objectstore.BodyPacer.
func (t *pacedTransfer) waitForBytes(ctx context.Context, byteCount int) error {
	for {
		delay := t.pacer.trySend(t, int64(byteCount))
		if delay <= 0 {
			return nil
		}
		if err := t.pacer.scheduler.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// extendPacedTimeout allows for the slowest pace of byteCount bytes, if ctx is that of a transfer under a limit.
func extendPacedTimeout(ctx context.Context, store retry.Store, byteCount int64) retry.Store {
	if paced, isPaced := ctx.Value(pacedTransferKey{}).(*pacedTransfer); isPaced {
		paced.pacer.mutex.Lock()
		defer paced.pacer.mutex.Unlock()
		if paced.wasLimited {
			store.Timeout += computeTransferTime(byteCount, minBodyRate)
		}
	}
	return store
}

// readPacedRanges fills buffer with the object. Within a transfer at a low limit it takes several GETs, because the store sends each at once.
func readPacedRanges(ctx context.Context, store objectstore.Store, key string, buffer []byte) error {
	paced, isPaced := ctx.Value(pacedTransferKey{}).(*pacedTransfer)
	if !isPaced {
		return store.GetRange(ctx, key, 0, buffer)
	}
	p := paced.pacer
	for offset, startTime := 0, p.scheduler.Now(); offset < len(buffer); {
		length := len(buffer) - offset
		// The round trips to a slow store must not use up the timeout.
		if p.scheduler.Now()-startTime < computeTransferTime(int64(offset), minBodyRate)+maxRangeLateness {
			p.mutex.Lock()
			length = p.yield.limitRangeLength(length)
			p.mutex.Unlock()
		}
		if err := paced.waitForBytes(ctx, length); err != nil {
			return err
		}
		if err := store.GetRange(ctx, key, int64(offset), buffer[offset:offset+length]); err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// trySend returns a positive time to wait, unless the bytes may be sent.
func (p *linkPacer) trySend(paced *pacedTransfer, byteCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.scheduler.Now()
	p.yield.advanceTo(now, p.hasLogQueue)
	delay := min(p.yield.getDelay(), paced.dueAt-now)
	if delay <= 0 {
		paced.dueAt = max(paced.dueAt, now-yieldInterval) + computeTransferTime(byteCount, minBodyRate)
		p.chargeBytes(paced, byteCount)
	}
	return delay
}

func (p *linkPacer) waitForAdmission(ctx context.Context, paced *pacedTransfer) error {
	admission := p.scheduler.NewLatch()
	defer admission.Open()
	p.mutex.Lock()
	previous := p.lastAdmission
	p.lastAdmission = admission
	p.mutex.Unlock()
	err := previous.Wait(ctx)
	for err == nil {
		delay := p.tryAdmit(paced)
		if delay == 0 {
			break
		}
		err = p.transferEnded.Wait(ctx, delay)
	}
	return err
}

// tryAdmit returns 0 if it admits the transfer, and otherwise the longest time to wait before the next call.
func (p *linkPacer) tryAdmit(paced *pacedTransfer) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, byteCount := p.scheduler.Now(), paced.unsentBytes
	p.yield.advanceTo(now, p.hasLogQueue)
	windowBytes, delay := p.controller.getWindowBytes(), p.nextTime-now
	if paced.wasLimited = p.yield.isLimited(); paced.wasLimited {
		windowBytes, delay = p.yield.getWindowBytes(), p.yield.getAdmissionDelay()
	}
	if p.inFlightBytes > 0 && p.inFlightBytes+byteCount > windowBytes {
		return scheduler.NoTimeout
	}
	if delay > 0 {
		return delay
	}
	p.inFlightBytes, p.yield.unsentBytes = p.inFlightBytes+byteCount, p.yield.unsentBytes+byteCount
	if !paced.wasLimited {
		p.nextTime = max(p.nextTime, now-timerSlack) + computeTransferTime(byteCount, p.controller.getRate())
	}
	return 0
}
