# 3.17 An outage after two slow store calls counted toward the TTL

Status: fixed

## Found by

A developer (a model), in an instrumented run of `TestRenewedLeasesSurviveRefusedWrites` with six copies on two cores.

## How it showed

9 of 18 renewed leases of 5 s expired, in one of 12 runs. A member counted 7.6 s as serving time, in which its own writes stalled for over 5 s.

## Cause

Two slow store calls in a row raise the stall limit, so that leases also expire on a slow store. Two stalls in a row do the same. The expirer checks the store's reachability only between its calls, so a third stall that ended within one call counted in full.

## Fix

While the limit is raised, the API's monitor interrupts the timers as soon as the member reports the store as unreachable, which is when it refuses keep-alive streams. A stall below those 2.5 s still counts then, as a slow call does.

## Cost

On a store so slow that the member reports it as unreachable during every call, no lease expires.

## Test

`TestOutageAfterTwoSlowStoreCallsDoesNotCountTowardTheTTL` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Thirteen series of three write stalls lost no lease, but the previous code lost none either. Abandoned leases expired at store latencies of 0.6-3 s; at 2.8-3.2 s none did within 80 s, as before the fix.
