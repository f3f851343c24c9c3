package state

import "github.com/nilvane/tailrace/internal/state/auth"

// This file has the frozen rules below feature version 3 that rewrite an unbounded amount of data.

// rewriteAuthRecord applies operation without rules.splitsAuthRecords.
func (a *applier) rewriteAuthRecord(operation *auth.Operation) error {
	next, err := a.auth.Apply(operation)
	if err != nil {
		return err
	}
	a.setAuth(next)
	a.writeHashedRecord([]byte{prefixAuth}, next.Encode)
	return nil
}

// startEachLease follows a tick without rules.startsLeaseCohorts.
func (a *applier) startEachLease() {
	for _, lease := range a.selectLeases(func(lease *leaseState) bool { return lease.ClockStart == ClockNotStarted }) {
		lease.ClockStart = a.leaseClock.Millis
		a.setCohort(lease, nil)
		a.storeLease(lease)
	}
}
