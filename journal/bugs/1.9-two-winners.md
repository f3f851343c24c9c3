# 1.9 Members without peer links acknowledge two writes at one revision

Status: partly fixed; no fix is possible in this log format for concurrent claims on a store that overwrites, or for a lagging replica

## Found by

The project had recorded it. An independent tester (a model) of the dependencies found that MinIO overwrites after one failed disk read.

## How it showed

Two conflicting transactions both succeeded: on a store that ignored `If-None-Match`, on MinIO after a failed read, and after the endpoint moved to a replica that lacked the last entry.

## Cause

The create-only PUT is the only arbiter. A member without peers also depended on it needlessly: it polls the tail once a second, so its first claim often went to an acknowledged entry.

## Fix

A member that knows of others and hears none now reads a position before it claims it, unless the log is busy. One missed check on a quiet log then overwrites nothing.
An independent tester (a model) of recovery got two winners in a partition of 2 + 2 members. A group that lacks a known member now reads too, after a second without a commit of its own.
Doing so for every claim would add a round trip to each write whenever a member has died.
A build that always read after a quiet second failed 26 calls in `TestCallsSucceedOnSlowStore/varying_latency`, which allows 17.

A member reads the record of a new, unlinked one only after up to a minute, and until then did not read before a claim. One failed read of MinIO then lost an acknowledged key in 10 of 10 runs.
Every member whose GETs average less than 15 ms now reads after a quiet second, and that case lost nothing in 9 of 9 runs.

These reads only make an overwrite less likely. The original case on MinIO, in which two unlinked members write in turn through ten failed reads, still ended with a stop or a lost key in 3 of 34 runs, against 6 of 38 before.
In a further attempt, a member that knew of no other also read before each claim once it had seen a foreign entry. The original case then failed in 8 of 33 runs, so that was undone.
No read precedes a claim on a busy log, of a hole, or by a group within a second of its last commit. On a slower store, none does in a group that looks complete.
A read before every claim was not tried: it costs every write a round trip, and leaves the race below.

No complete fix exists:

- **A lagging replica.** The second member sees exactly what it would see if the first had never written, and must then serve. No request to that store tells the two runs apart.
- **A store that overwrites** offers only reads and writes. Those cannot decide between two members of which either may pause. With a GET before and after the PUT,
  both find the position vacant, A writes, reads back and acknowledges, and then B's delayed PUT replaces A's entry. A protocol with rounds and one key for each member
  would be safe, but it is another log format, with several round trips for each write.

The checks of predecessors and the self-test notice both faults afterwards, and stop the members.

## Cost

One more round trip for each write on a quiet log, on a member that hears none of the other live members. That includes the last survivor, until the records of the others expire. A group that lacks a member pays it for its first write after a quiet second.
If GETs average less than 15 ms, so does a healthy cluster, with one GET by each core member.

## Test

`TestUnlinkedMemberDoesNotClaimAcknowledgedPosition`, `TestEntryOfUnknownMemberIsNotClaimed` and `TestPartitionedGroupDoesNotClaimAcknowledgedPosition` in `internal/log`. `TestConcurrentClaimsOnOverwritingStoreHaveOneWinner` and `TestFailoverToLaggingReplicaReusesNoPosition` are expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The partition of 2 + 2 members had one winner in 4 of 4 runs, and the three original cases still fail. With store responses of 700 ms, an unlinked member again overwrote an acknowledged entry after one missed check, and stopped (6 of 6; none before the change for 1.30).
- After 66fd585, an unlinked member on a store of 700 ms overwrote nothing in 3 of 3 runs.
- The case of a new, unlinked member lost nothing in 2 runs, and the test fails without the fix. On a store with 2-12 ms latency, an isolated put took 21 ms instead of 16, with no more PUTs.
