# 3.18 The logins after a store outage lost renewed leases

Status: fixed, within the bound of the [failover period](../lease-failover.md)

## Final fix

The clients of a failed member now have 20 s beyond their TTL to log in elsewhere. The failure of a member without peer links still starts no wave, so hashes that take longer than that are a documented limit.

Test: `TestShortLeasesOutlastTheLoginsAfterAFaultOfAMemberWithoutPeerLinks` in `tests/leases`.

The sections below describe release 0.3 and its tests.

## Found by

An independent tester (a model) of client histories.

## How it showed

Three members without peer links had 450 clients with a password. After an outage of 4 s, 271 of 450 renewed leases of 5 s expired, and 180 of 450 of 10 s. Release 0.2 does the same.

## Cause

The outage ends all keep-alive streams, so every client logs in again. Members without links have different keys for password tags, so those logins need hashes. Waiting logins suspended the timers only after a start or stop of a member (bug 3.4), and only on linked members.

## Fix

A wave of logins also starts whenever a member ends its keep-alive streams with `no leader`. That alone reduced the losses from 217 and 73 to 76 and 28: the member with the shortest queue expired the leases of the others' clients.

A member that does not hear all others therefore also logs a command that suspends every member's timers for 2 s. It is an expiry from the highest position, which every release applies as a no-op. The case then lost no lease in three runs.

If only one member without links loses the store, its clients log in on members that saw no outage, and no wave starts there. An independent tester (a model) of the fix lost 8 of 400 leases of 5 s that way, and none of 10 s.

An attempt let a member that does not hear all others count such logins at any time, within a budget of one minute that refilled at a tenth of real time. It suspended the timers for about 3 s, but the case still lost 0 and 4 of 400 leases of 5 s. With 800 clients it lost 7, against 13 without it. The cause of those losses was not traced; the 2.5 s in which the failed member keeps its streams (bug 3.5) count in either case. The attempt was undone, because it also let a client with a password delay all expiries by a minute without any fault.

## Cost

Abandoned leases can expire up to 2 minutes later after an outage, as after a restart. Such a member logs four small commands a second while logins wait. After apply, one field of each command is checked. The speed was not measured.

## Test

`TestWaitingLoginsAfterAnOutageSuspendLeaseTimers` and `TestWaitingLoginsSuspendLeaseTimersOfMembersWithoutAPeerLink` in `internal/api`. `TestLoginsFromAFailedMemberWithoutPeerLinksSuspendLeaseTimers` is an expected failure. `TestLoggedSuspensionReachesTheLeaseTimersOfAnotherReplica` in `internal/replica/recovery` fails without the call of `ObserveSuspensions` after apply.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case lost no lease in one run, nor did write outages of 2-8 s with 250 clients; members of 0.2 and 0.1.2 applied the suspension commands with equal hashes. Both documented remainders showed: 152 of 500 leases were lost beside a member of 0.2 (one of two runs), and 8 of 400 leases of 5 s when only one unlinked member lost the store.
