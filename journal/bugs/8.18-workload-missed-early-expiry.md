# 8.18 One slow request hid early expiries from the load generator

Status: fixed

## Found by

CI, on an overloaded machine.

## How it showed

`TestExpiryScenario/expires_leases_early` found no violation.

## Cause

The generator read deletions only after all grants and puts had returned, and compared that time with each TTL.

## Fix

It receives deletions concurrently and uses their arrival times.

## Cost

None. A deletion that itself arrives after the TTL cannot show an early expiry.

## Test

`TestSlowRequestDoesNotHideEarlyExpiry` in `internal/dev/workload`.

It failed on a loaded machine, because its slow put slept under the mutex of the fake store. If that put arrived before the watch had sent any of the other deletions, none arrived within the TTL. The put now sleeps before it takes the mutex.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The new test fails without the fix. Against a real member, `bench` reported no violation for 200 expiring leases, and reported one that was revoked early.
