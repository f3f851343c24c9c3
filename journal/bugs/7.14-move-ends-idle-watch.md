# The Go client's moves ended idle watches as compacted

Status: partly fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A pause of 0.5 s, 15 s after a compaction, ended a watch that had missed nothing. So did a returning member, for half of 30 watches.

## Cause

`clientv3` resumes a watch at its last event, and the client moved streams without advancing that revision.

## Fix

The client requests progress every 5 s and before it spreads a stream, hides the responses, and raises the start revision of each resumed watch. Passing the responses on was rejected, because programs that request no progress may not expect a response without events.
A watch still gets the compaction error where no response has proved the revisions empty: within 5 s of a compaction, or on a stream with a watch from a future revision. So does a watch from revision 0 that has had no event: see the independent check.

## Cost

One progress request every 5 s for each watch stream. A stream with a watch from a future revision gets no response, so it does not spread onto a returned member.

## Test

`TestResumedWatchSkipsOnlyRevisionsThatAreKnownToBeEmpty`, `TestAmbiguousResumptionSkipsNothing`, `TestRebalancedWatchResumesAtCurrentRevision`, `TestIdleWatchOfGoClientResumesAfterCompaction`, `TestNewWatchFromRevisionOfEarlierCreationSkipsNothing`, `TestWatchInAnotherClusterSkipsNothing`.
`TestIdleWatchResumesRightAfterCompaction`, `TestStreamWithFutureWatchSpreads` and `TestIdleWatchOfGoClientResumesAfterCompaction/without_start_revision` are expected to fail.

## Independent check

An independent tester (a model) of the fix made a new watch from revision R skip its event at R. The client took it for the resumption of a canceled watch from revision 0 that was created at R.
`clientv3` sends the same request for both, and none for a cancellation during a reconnection, so the fix is undone for such watches. A start revision is now raised only past revisions that are empty for every watch with that request, and only in the cluster that has reported them.

The tester also found that a stream with a future watch no longer spreads. That stays, because a move without progress can end its other watches.
