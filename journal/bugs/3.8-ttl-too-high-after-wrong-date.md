# 3.8 LeaseTimeToLive reported too much after a wrong store date

Status: fixed by [logged ages](../lease-failover.md#leasetimetolive)

## Final fix

No date is used. Running members log the ages of the leases for one that starts, which otherwise reports the bound of the lease clock.

Tests: `TestRemainingTimeIsALowerBoundWhateverTheDate` and the others in `internal/replica/lease/remaining_test.go`. The simulation now checks reported TTLs under wrong dates too.

The sections below describe release 0.3 and its tests.

## Found by

An independent tester (a model) of client histories. The project had recorded a step back of the date.

## How it showed

A restarted member reported 38 s where 20 s were left.

## Cause

A member that did not see a renewal takes its age from the stored date and the store's time. The stored date was the maximum of all entries, so it stayed ahead after a wrong one. The store's time can also go back.

## Fix

From feature version 4 a renewal stores its own entry's timestamp. At every version, an age below that on the lease clock is discarded for the looser bound of that clock.

A step back that is smaller than the lease clock's lag, which is up to one tick interval and 5 s, still goes unnoticed. So does any step for a TTL of up to 10 s, if it is smaller than the lease's age.

An attempt never used the date. The expected failure then passed, but after an ordinary restart with a right date a member reported 0 for a lease with 4 s of 10 s left. It also reported 0 for one with 20 s of 45 s left. That breaks the documented precision of 4 s without any wrong date, so it was undone.

A new member reads the same bucket and date after a step back as it would have read that much earlier without one. It cannot keep both promises alone. Two designs that involve the other members were not built: they could postpone expiries by a step that they observe, which fails for a step that only one endpoint shows; or log the ages of leases whenever a member starts.

## Cost

Not measured.

## Test

`TestRemainingTTLIsALowerBoundAfterAWrongDate` in `internal/replica/lease`. `TestRemainingTTLIsALowerBoundAfterASmallStepOfTheDate` is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both original cases passed once. The argument holds for a member alone; the two unbuilt designs in the journal remain to try.
