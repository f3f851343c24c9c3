# 7.4 After a compaction and a crash, the proxy canceled a watch on an open stream

Status: fixed

## Found by

An independent tester (a model) that followed the manual as a user.

## How it showed

Patroni 3.0.2 ignored the cancellation, kept its outdated view, and did not fail over.

## Cause

The proxy learns a watch's progress every 5 s, and passed on the member's cancellation if a compaction had overtaken that. It also dropped the overlap of one watch per resumption, so 20 watches used up its attempts.

## Fix

A watch that cannot resume ends its stream with `Unavailable`, as the member's crash would. Before the proxy forwards a `Compact`, it gets progress for all streams. The overlap is dropped for all watches at once.
Resuming at the compaction revision was rejected: nothing proves the skipped revisions empty.

## Cost

A `Compact` through the proxy waits for one round trip, and at most 0.5 s.

## Test

`TestIdleWatchResumesAtProgressAndIsCompactedOnlyAfterIt`, which expected the cancellation and now expects the end of the stream; `TestCompactWaitsForProgressOfIdleWatch`, `TestCompactedOverlapIsDroppedForAllWatchesAtOnce`, `TestWatchFromCompactedRevisionIsCanceled`.
