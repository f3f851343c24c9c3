package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

// DrawFailure returns a random way for store requests to fail.
func DrawFailure() devstore.Failure {
	return drawElement([]devstore.Failure{devstore.FailureTimeout, devstore.FailureReset, devstore.FailureError})
}

// AddRequestFailures makes up to 15% of mutations have unknown outcomes of
// every kind, late ones included, and as many get status 409 and 503.
func AddRequestFailures(faults *devstore.Faults) { drawFailureRates(faults, rand.Float64) }

func drawFailureRates(faults *devstore.Faults, drawFraction func() float64) {
	const maxRate = 0.15
	faults.UnknownRate, faults.ConflictRate, faults.ThrottleRate = maxRate*drawFraction(), maxRate*drawFraction(), maxRate*drawFraction()
}

// RunWithStoreFaults calls run while update applies to the settings of the store.
func RunWithStoreFaults(ctx context.Context, store devstore.ControlClient, update func(*devstore.Faults), run func() error) error {
	original, err := store.GetFaults(ctx)
	if err != nil {
		return err
	}
	changed := original
	update(&changed)
	if err = store.SetFaults(ctx, changed); err == nil {
		err = run()
	}
	restoreCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	return errors.Join(err, retryUntilSuccess(restoreCtx, func(ctx context.Context) error { return store.SetFaults(ctx, original) }))
}

// RunStoreOutage cuts every member off from the store for duration, and records the interval.
func (r *Recorder) RunStoreOutage(ctx context.Context, store devstore.ControlClient, duration time.Duration) error {
	cutAll := func(faults *devstore.Faults) {
		faults.Outages = map[string]devstore.Failure{devstore.AllClients: DrawFailure()}
	}
	return RunWithStoreFaults(ctx, store, cutAll, func() error {
		outage := historycheck.Interval{Start: r.getTime()}
		sleep(ctx, duration)
		outage.End = r.getTime()
		// A store that restarted meanwhile has ended the outage at an unknown time.
		current, err := store.GetFaults(ctx)
		if current.Outages[devstore.AllClients] != "" {
			r.updateHistory(func(h *historycheck.History) { h.Outages = append(h.Outages, outage) })
		}
		return err
	})
}
