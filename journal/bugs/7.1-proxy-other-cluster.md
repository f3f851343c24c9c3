# 7.1 The proxy acknowledged writes in another cluster

Status: fixed for a client that is given the [cluster's name](../cluster-name.md); the rest below is a documented limit

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

A member of another cluster took the address of a dead member. 44 of 130 acknowledged puts went there, and default reads missed existing keys.

## Cause

Every ready connection got calls. Nothing compared cluster IDs.

## Fix

Each connection reports its cluster ID by the probe, or by `AuthStatus` on members of 0.1. The balancer uses the cluster that most configured endpoints have last reported, connected or not; a tie keeps its choice. The first calls wait until that result is certain, or for 2 s. A discovered address gets no call before it has reported that ID.
An ID that is pinned for good was rejected, because a restore at the same addresses must keep working. A cluster at a minority of them gets calls only if it has never answered beside the present one, has been alone for 20 s, and has the revision of a restore:
above 10^12, and above the last one that the present cluster has reported. Every release restores at a revision that follows the clock, so this needs nothing new from the members.

Two cases have no fix without a configured cluster ID. In each, two runs give the client the same responses, and one of them must work.

| Case | The run that must work |
|---|---|
| The client starts while only the other cluster answers | The same configuration names that cluster, of which one member is left |
| The other cluster was itself restored later than the client's, and appears in an outage | The client's cluster was restored with fewer members. A backup holds no cluster ID, and releases up to 0.2 record no source, so no member can say where it came from. |

No default closes either case. These were considered, and not built:

| Default | Why it fails |
|---|---|
| A configured cluster ID | It has no default value, because the ID is random. Existing configurations name only addresses. |
| An ID that is saved on disk | A first start or a new container has none. After a restore it is outdated, so the choice between the two runs returns. |
| No call before most endpoints have answered | A client could not start while one member of three is left, which must work. |
| A comparison of the member list with the endpoints | The other cluster lists the address that it has taken, and can list the others too. An attempt at [7.21](7.21-first-call-waits.md) failed in that way. |
| A restore that records its source, in a new format | A test copy of the client's cluster has the same source as its replacement. A second restore of an earlier backup replaces the client's cluster without descending from it. |

## Cost

A new connection gets calls one round trip later, or after a default read on a member of 0.1. A client that starts while half or more of its endpoints are silent waits 2 s, and one that starts with a tie serves nothing.
A restore at a minority of the endpoints is followed after 20 to 22 s instead of 1 s, and needs a restart of the client if it has run beside the old cluster.
So does a new or imported cluster there, and a restore that starts too low because of [wrong clocks](6.4-restore-lowers-revision.md).

## Test

`TestOtherClusterAtMemberAddressGetsNoCall`, `TestCallsFollowRestoreAtConfiguredAddress`, `TestCallsFollowRestoreWithFewerMembers`, `TestOtherClusterGetsNoCallDuringOutage`, `TestOtherClusterThatAppearsDuringRestartGetsNoCall`, `TestClusterThatCannotBeRestoreGetsNoCallInLongOutage`, `TestFirstCallWaitsForMajorityOfEndpoints`, `TestCallsFollowRestoreWhileOldMembersAreSilent`.
With a name: `TestProxyThatStartsDuringOutageAvoidsOtherCluster`, `TestCallsFollowOnlyRestoreWithClusterName`, `TestClientsRequireClusterNameThatRestoreInherits`.

## Independent check

An independent tester (a model) of the fix still got puts into the other cluster: up to 20 of 60 from new Go clients, because the first report counted as a majority, and 1,297 of 1,357 after a restart of the last member, because only connected clusters counted.
The Go client also did not follow a restore while connections to vanished hosts stayed open. The first calls now wait, reports outlast their connections, and probes decide whether the present cluster is gone.

A second such tester found that this wait makes first calls with a short deadline fail. That is [7.21](7.21-first-call-waits.md).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes. On real processes, the Go client and the proxy followed a restore at one of three addresses, with their watches ending as compacted, and sent no put to a new cluster there.
