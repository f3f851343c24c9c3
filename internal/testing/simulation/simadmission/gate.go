// Package simadmission runs the admission of writes to the log on simulated time.
package simadmission

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// Gate is the gate LogSpace of one member, for one connection.
type Gate struct {
	scheduler  scheduler.Scheduler
	logSpace   *admission.SteppedLogSpace
	hasWaiters scheduler.Signal
}

// StartGate returns a Gate that works until ctx ends. The functions are those of admission.Config.
func StartGate(ctx context.Context, s scheduler.Scheduler, getIntakeLevel func() (waitingBytes, batchBytes int64), areLinksCongested func() bool) *Gate {
	g := &Gate{scheduler: s, hasWaiters: s.NewSignal()}
	g.logSpace = admission.NewSteppedLogSpace(admission.Config{GetIntakeLevel: getIntakeLevel, AreLinksCongested: areLinksCongested}, g.getTime())
	s.Go(func() {
		for g.hasWaiters.Wait(ctx, g.logSpace.Step(g.getTime())) == nil {
			continue
		}
	})
	return g
}

// Enqueue calls resume, which must not block, with nil once a write of byteCount bytes is admitted, or with its refusal.
func (g *Gate) Enqueue(byteCount int, resume func(error)) {
	if g.logSpace.Enqueue(g.getTime(), int64(byteCount), resume) {
		g.hasWaiters.Notify()
	}
}

func (g *Gate) getTime() time.Time { return time.Unix(0, int64(g.scheduler.Now())) }
