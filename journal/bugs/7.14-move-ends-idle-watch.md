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
A watch still gets the compaction error where no response has proved the revisions empty: within 5 s of a compaction, or on a stream with a watch from a future revision. A watch from revision 0 without any event also does if its stream fails while a create request is unanswered, because its resumption could not be told from another watch's request.

## Cost

One progress request every 5 s for each watch stream.

## Test

`TestResumedWatchSkipsOnlyRevisionsThatAreKnownToBeEmpty`, `TestAmbiguousResumptionSkipsNothing`, `TestRebalancedWatchResumesAtCurrentRevision`, `TestIdleWatchOfGoClientResumesAfterCompaction`.
`TestIdleWatchResumesRightAfterCompaction` is expected to fail.
