# 3.16 On a slow store, an expiry could wait out an outage

Status: fixed

## Found by

A developer (a model), on simulated time, after `TestRenewedLeasesSurviveRefusedWrites` had once lost 2 of 18 leases on a heavily loaded machine.

## How it showed

With store calls of 1.3 s, an outage began shortly before the end of a TTL of 5 s. The lease expired 0.7 s after the outage, without a grace period.

The logs of the failed test show writes of up to 1.3 s, but record no expiries, so they do not prove that this was its cause. Its clients give up on a renewal after 1 s, and may also have missed the TTL before the outage.

## Cause

An expiry follows a successful write, as evidence that renewals could commit. A slow write could commit before the outage and return after the lease's deadline. The expiry that followed was then the first command to commit after the outage.

## Fix

That write must have started after the end of the TTL.

Another hypothesis did not reproduce: that a raised stall limit counts more of an outage than `servingClock.interrupt` takes back. The clock does not advance during a store call that fails.

## Cost

If that write takes more than 0.5 s, an expiry may need one more poll and write.

## Test

`TestOutageOfASlowStoreLeavesTimeToRenew` in `internal/replica/lease`.
