# An isolated member kept its keep-alive streams for too long

Status: fixed

## Found by

An independent tester (a model) of coordination.

## How it showed

A member lost the store and its peers. 9 of 60 leases of 3 s expired, although their clients had all endpoints.

## Cause

A member ended stalled streams only after it had applied another member's entry, which an isolated one never does.

## Fix

A member whose writes stall for 1 s, and that does not hear all live members, ends its waiting streams. If all peers have just become silent, it ends urgent ones after 0.4 s. A client with a short TTL has only two or three attempts left, each at a random member, so the member also sends it GOAWAY and delays new connections by 0.8 s.

No lease of 3 s was lost in five of six runs. The other, on a machine with five runnable threads for each core, lost 12 of 60, although it ended a stream after 1.1 s.

## Cost

In the first 3 s of an isolation, new gRPC connections may wait 0.8 s, stale reads included.

## Test

`TestPartitionedMemberEndsStalledKeepAliveStreams` and `TestIsolatedMemberDivertsClientsWithUrgentRenewals` in `internal/api`.
