# An isolated member kept its keep-alive streams for too long

Status: partly fixed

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

## Independent check

An independent tester (a model) of the fix found a gap and a regression.

**Clients with passwords never moved**, as in 0.2, and 17 of 60 leases of 15 s expired. `clientv3` advances its round-robin picker once for the login and once for the stream. Only the healthy member completes the login, so the stream always went to the next one.

A member now diverts each client with a token whose stream it ends or refuses for a stall (`runKeepAliveCall`). A refusal diverts only in the first 2 s in which a token is refused: in a general outage no login succeeds, so the diversions end. While they go on, new gRPC connections to that member wait up to 0.8 s. Those waits are now concurrent, because they would add up in the accept loop. The case then lost no lease. Tests: `TestMemberThatCannotRenewDivertsClientsThatLogIn` and `TestOutageDivertsNoClientWithoutANewToken`.

**With one member down, a store stall of 1.7 s lost 15 of 60 leases of 3 s**, and 0.2 lost none. A killed member counts as live for 90 s, so all survivors took themselves for partitioned, and ended their streams.

A member now counts as partitioned only if its group has halved since its last renewal. Five of six runs then lost no lease, and one lost 1 of 60, as 0.2 sometimes does. Test: `TestShortStallAfterTheLossOfAPeerEndsNoStream`.

That leaves a member that has renewed without peers, and then loses the store. It sees the same as in a general stall, so it ends its streams after 2.5 to 3 s, not 1 s. `TestLongStallWithoutPeersEndsStreams` is an expected failure.
