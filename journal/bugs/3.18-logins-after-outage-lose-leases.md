# 3.18 The logins after a store outage lost renewed leases

Status: partly fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

Three members without peer links had 450 clients with a password. After an outage of 4 s, 271 of 450 renewed leases of 5 s expired, and 180 of 450 of 10 s. Release 0.2 does the same.

## Cause

The outage ends all keep-alive streams, so every client logs in again. Members without links have different keys for password tags, so those logins need hashes. Waiting logins suspended the timers only after a start or stop of a member (bug 3.4), and only on linked members.

## Fix

A wave of logins also starts whenever a member ends its keep-alive streams with `no leader`. That alone reduced the losses from 217 and 73 to 76 and 28: the member with the shortest queue expired the leases of the others' clients.

A member that does not hear all others therefore also logs a command that suspends every member's timers for 2 s. It is an expiry from the highest position, which every release applies as a no-op. The case then lost no lease in three runs.

If only one member without links loses the store, its clients log in on members that saw no outage, and no wave starts there. This was read from the code. Letting such logins count at any time would let a client suspend expiry.

## Cost

Abandoned leases can expire up to 2 minutes later after an outage, as after a restart. Such a member logs four small commands a second while logins wait. After apply, one field of each command is checked. The speed was not measured.

## Test

`TestWaitingLoginsAfterAnOutageSuspendLeaseTimers` and `TestWaitingLoginsSuspendLeaseTimersOfMembersWithoutAPeerLink` in `internal/api`. `TestLoginsFromAFailedMemberWithoutPeerLinksSuspendLeaseTimers` is an expected failure.
