# 1.9 Members without peer links acknowledge two writes at one revision

Status: partly fixed

## Found by

The project had recorded it. An independent tester (a model) of the dependencies found that MinIO overwrites after one failed disk read.

## How it showed

Two conflicting transactions both succeeded: on a store that ignored `If-None-Match`, on MinIO after a failed read, and after the endpoint moved to a replica that lacked the last entry.

## Cause

The create-only PUT is the only arbiter. A member without peers also depended on it needlessly: it polls the tail once a second, so its first claim often went to an acknowledged entry.

## Fix

A member that knows of others and hears none now reads a position before it claims it, unless the log is busy. One missed check on a quiet log then overwrites nothing.
An independent tester (a model) of recovery got two winners in a partition of 2 + 2 members. A group that lacks a known member now reads too, after a second without a commit of its own.
Doing so for every claim would add a round trip to each write whenever a member has died. A member that has not yet read the other's record does not read.
A build that always read after a quiet second failed 26 calls in `TestCallsSucceedOnSlowStore/varying_latency`, which allows 17. With an exemption for slow stores, the tests of the log, the replica and the simulation passed.
That variant is left to try: it adds a round trip to each isolated write of a healthy cluster, and has neither a test of its own nor a run on real processes.
Of three runs on MinIO with a failed read, two passed. In the third, a PUT of the member overwrote an entry that it knew, and it stopped and reported that.

No complete fix exists:

- **A lagging replica.** The second member sees exactly what it would see if the first had never written, and must then serve. No request to that store tells the two runs apart.
- **A store that overwrites** offers only reads and writes. Those cannot decide between two members of which either may pause. With a GET before and after the PUT,
  both find the position vacant, A writes, reads back and acknowledges, and then B's delayed PUT replaces A's entry. A protocol with rounds and one key for each member
  would be safe, but it is another log format, with several round trips for each write.

The checks of predecessors and the self-test notice both faults afterwards, and stop the members.

## Cost

One more round trip for each write on a quiet log, on a member that hears none of the other live members. That includes the last survivor, until the records of the others expire. A group that lacks a member pays it for its first write after a quiet second.

## Test

`TestUnlinkedMemberDoesNotClaimAcknowledgedPosition` and `TestPartitionedGroupDoesNotClaimAcknowledgedPosition` in `internal/log`. `TestConcurrentClaimsOnOverwritingStoreHaveOneWinner` and `TestFailoverToLaggingReplicaReusesNoPosition` are expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The partition of 2 + 2 members had one winner in 4 of 4 runs, and the three original cases still fail. With store responses of 700 ms, an unlinked member again overwrote an acknowledged entry after one missed check, and stopped (6 of 6; none before the change for 1.30).
- After 66fd585, an unlinked member on a store of 700 ms overwrote nothing in 3 of 3 runs.
