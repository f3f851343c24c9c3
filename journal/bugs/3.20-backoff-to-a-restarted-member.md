# 3.20 Leases expire if the other members stop just after one has returned

Status: fixed by a [reconnect period without dates](../lease-failover.md)

## Final fix

Each member has its own reconnect period of 150 s from its start, whoever served meanwhile and whatever its disk holds.

Tests: `TestLeaseOutlastsTheReconnectBackoffToARestartedMember` in `tests/leases`, and `TestReconnectPeriodAppliesIfOtherMembersStopAfterAStart` in `internal/replica/lease`.

The sections below describe release 0.3 and its tests.

## Found by

An independent tester (a model) of the lease fixes.

## How it showed

One member was stopped for 25-30 s, and the others stopped as soon as it was ready again. Stock clients had all endpoints, and called `KeepAlive` again.
Of 40 renewed leases, 15 expired with two members and 13 with three, all with TTLs of 5 or 10 s. Release 0.2 lost 19 (one run each).
None expired if the others stopped 30 s after the return.

## Cause

gRPC has one reconnect backoff per endpoint, so clients still wait to reconnect to the member that returned.
The other members served and logged that time, so no lease has the reconnect period of bug 3.19. The grace period is at most 10 s.

## Fix

None. A prototype took the age of the member's own state at its start as its downtime. For that long, up to 144 s, it delayed expiries while it heard no peer, as for a lagging majority.

| Two member processes, 30 s of downtime, one run each | Renewed leases that expired | An abandoned lease of 5 s ended after |
|---|---|---|
| Without the prototype | 14 of 40 | 6 s |
| With it | 0 of 40 | 40 s |
| With it, and the member was wiped | 14 of 40 | Not measured |
| With it, and the member restarted a second time | 15 of 40 | Not measured |

It fixed the reported case, but exceeded the guaranteed bound on expiry in a plain rolling restart. It also missed both variants, in which the state does not show the downtime. It was undone.

A member cannot tell a client in its backoff from one that has died, so any fix on the server delays some expiries in such a restart. A complete one also needs each endpoint's downtime, kept outside the data directory. That was not tried.

Until then, before stopping the last other member, wait for as long as the returned one was down, up to 144 s. Or limit the backoff with `grpc.WithConnectParams`.

## Cost

None, because the product is unchanged.

## Test

`TestLeaseOutlastsTheReconnectBackoffToARestartedMember` in `tests/leases` is an expected failure.
