# 7.21 The first calls wait 2 s if half of the endpoints are silent

Status: fixed for a client that names its cluster by ID; no fix is possible for the others

## Found by

An independent tester (a model) of the fix of [7.1](7.1-proxy-other-cluster.md).

## How it showed

One of two endpoints dropped packets. The first call of 5 of 5 new Go clients missed a deadline of 2 s. With 0.2, none did.

## Cause

`selectCluster` waits up to 2 s for the endpoints whose cluster IDs could change its choice.

## Fix

A client whose `ClusterName` is a cluster ID no longer waits, because no other cluster can match. A name does not suffice: a restore has that of its source, and both may run.

For the others, a second reading confirmed this argument. Until the silent endpoint answers, the client has the same responses as from another cluster beside a slow member of its own. Without the wait, up to 20 of 60 puts were acknowledged in that other cluster. A wait that follows the call's deadline was rejected for that reason.

Take the endpoints A and B, and a first call with a deadline below 2 s. A answers at once, and B is silent until after that deadline.

| Run | A | B | The call must |
|---|---|---|---|
| 1 | The client's cluster | Its paused member | Go to A |
| 2 | Another cluster, which still lists a killed member at B | The paused member of the client's cluster | Not go to A |

Until the deadline, the client has the same configuration and the same responses in both, so it acts alike. That holds for reads too, which A would answer wrongly in run 2.
Release 0.2 passes run 1 by failing run 2, and any shorter wait does the same for the pauses that it no longer covers.
The wait also cannot precede the first call: the package supplies only dial options, so it has no constructor that could block, and a proxy that listened later would refuse the same calls.

## Failed attempt

After 100 ms, the client asked the leading cluster which of the configured addresses were in its member list, and counted those for it. That removed the wait.
An independent tester (a model) of the change showed that a cluster still lists a killed member whose address a member of another cluster has taken. If that member was paused for 500 ms, the wrong cluster won the tie and got the writes. That is worse than the wait, so the change was undone.

## Cost

None.

## Test

`TestFirstCallWithClusterIDDoesNotWaitForSilentEndpoint`. `TestFirstCallDoesNotWaitForSilentEndpoint` in `internal/proxy` is expected to fail. `TestClusterThatListsSlowEndpointOfAnotherWinsNoTie` in `client` fails with the attempt.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With one of two members paused, five first calls took 130 to 157 ms. Regression: another cluster with a stale member list kept 10 of 10 puts after the client's own member had answered.
- In the case of the stale member list, no write succeeded in the wrong cluster.
