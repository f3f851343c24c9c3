# 3.5 An isolated member kept its keep-alive streams for too long

Status: fixed by the [failover period](../lease-failover.md)

## Final fix

A member without peers still takes up to 3 s to end its streams, but the other members now wait 20 s beyond the TTL.

Test: `TestShortLeasesOutlastASuddenFaultOfTheirMember` in `tests/leases`.

The sections below describe release 0.3 and its tests.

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

## A member without peers whose PUTs fail

`TestKeepAlivesLeaveAMemberThatCannotWrite` in `tests/leases` failed now and then. An instrumented run showed one cause in the product. All clients renew together, so the others' entries arrived in the first 0.3 s of the stall, which prove nothing, and the next came 2 s later. The streams ended after 2.6 s, and the renewal was answered 24 ms before the end of its TTL of 5 s. Bug 8.11 has the other cause.

A member without peers whose PUTs fail now ends a stream whose request has waited 1 s, if the lease has 1.9 to 4.9 s left and the client needs no login (`needsEarlyFailover`). With 12 such clients, the longest gap between responses was 3.2-3.8 s in eight runs, against 3.4-4.8 s. Test: `TestStallWithoutPeersEndsOnlyStreamsThatNeedAndSurviveAFailover`.

## An attempt at the rest

The first version applied to any write stall of 1 s, however new the request. Two unlinked members had 30 stock clients for each TTL, on a machine with three to four runnable threads for each core. The table has the closed channels for TTLs of 3, 4 and 5 s, each beside a concurrent run of the previous code.

| Fault | First version, 7 runs | Previous | Final version, 8 runs | Previous |
|---|---|---|---|---|
| Two general stalls of 1.7 s | 140, 18, 5 | 114, 17, 6 | 124, 15, 0 | 102, 8, 0 |
| The same for writes alone | | | 196, 7, 0 | 188, 8, 0 |
| One member cannot write | 22, 5, 4 | 8, 0, 0 | 2, 0, 0 | 0, 0, 0 |
| One member loses the store | 107, 35, 18 | 88, 24, 1 | | |

The first version saved no leases, and was undone. The likely reason is that the healthy member also stalls at times, and then sent its clients to the failing one. Single runs of the first row range from 7 to 30 for 3 s, so its differences are within the noise.

A member without peers sees the same in its own stall and in a general one. Ending the stream costs the client 0.5 s, which a lease of 3 s does not have.

## Tests without the fix

Each test above fails with its part of the fix removed.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passed once. Three unlinked members lost no lease of 3-5 s while one could not write, and none of 4-6 s in eight general write stalls of 1.2-2.7 s; the previous code lost none either.
