package checkpoint

import (
	"context"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// timerSlack is the lateness of a timer that the next transfer makes up for.
const timerSlack = 2 * time.Millisecond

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

// linkPacer admits the transfers in one direction of the member's link, in order of arrival, at the
// rate and within the window of a rateController. It allows no burst, because a burst is
// what delays the log's requests on the same link. A nil linkPacer admits everything at once.
type linkPacer struct {
	scheduler     scheduler.Scheduler
	transferEnded scheduler.Signal
	getLogBytes   func() int64

	mutex      sync.Mutex
	controller rateController
	// lastAdmission opens once the last caller of waitForAdmission has returned.
	lastAdmission scheduler.Latch
	nextTime      time.Duration
	inFlightBytes int64
}

func newLinkPacer(tasks scheduler.Scheduler, getLogBytes func() int64) *linkPacer {
	pacer := &linkPacer{scheduler: tasks, getLogBytes: getLogBytes, transferEnded: tasks.NewSignal(), lastAdmission: tasks.NewLatch()}
	pacer.lastAdmission.Open()
	return pacer
}

// beginUpload precedes the transfers of a checkpoint that needs targetRate bytes a second.
func (p *linkPacer) beginUpload(targetRate int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.beginUpload(float64(targetRate), p.scheduler.Now())
}

// runTransfer calls transfer, which moves byteCount bytes, once it is admitted.
func (p *linkPacer) runTransfer(ctx context.Context, byteCount int64, transfer func() error) error {
	if p == nil {
		return transfer()
	}
	if err := p.waitForAdmission(ctx, byteCount); err != nil {
		return err
	}
	startTime := p.scheduler.Now()
	err := transfer()
	p.mutex.Lock()
	if p.inFlightBytes -= byteCount; err == nil {
		p.controller.ceiling.observeLog(p.getLogBytes(), p.scheduler.Now())
		p.controller.observeTransfer(byteCount, startTime, p.scheduler.Now())
	}
	p.mutex.Unlock()
	p.transferEnded.Notify()
	return err
}

func (p *linkPacer) waitForAdmission(ctx context.Context, byteCount int64) error {
	admission := p.scheduler.NewLatch()
	defer admission.Open()
	p.mutex.Lock()
	previous := p.lastAdmission
	p.lastAdmission = admission
	p.mutex.Unlock()
	err := previous.Wait(ctx)
	for err == nil {
		delay := p.tryAdmit(byteCount)
		if delay == 0 {
			break
		}
		err = p.transferEnded.Wait(ctx, delay)
	}
	return err
}

// tryAdmit returns 0 if it admits the transfer, and otherwise the longest time to wait before the next call.
func (p *linkPacer) tryAdmit(byteCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.scheduler.Now()
	if p.inFlightBytes > 0 && p.inFlightBytes+byteCount > p.controller.getWindowBytes() {
		return scheduler.NoTimeout
	}
	if now < p.nextTime {
		return p.nextTime - now
	}
	p.inFlightBytes += byteCount
	p.nextTime = max(p.nextTime, now-timerSlack) + computeTransferTime(byteCount, p.controller.getRate())
	return 0
}
