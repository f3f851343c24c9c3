# 7.25 A watch through the proxy gets history that its caller has just compacted

Status: fixed

## Found by

CI, in which `test_watch_reports_compaction` of python3-etcd3 failed once through the proxy.

## How it showed

A watch from below an acknowledged compaction got the old events, not the compaction error. The events were correct.

## Cause

The compaction and the watch can go to different members, and the second may not have applied it yet. That was read from the code, and repeated with a fake member.

## Fix

The proxy remembers its last successful compaction, and cancels a later watch as compacted if it starts below that revision and a member sends it an event from below it.
A watch without such an event misses nothing, and continues. Clients with several endpoints can still reach a lagging member, as with etcd.

The first fix did not look at the start revision. A member that lags below the compaction also sends such events to a watch without one, and to a future watch, which the proxy starts early.
The proxy would have dropped them, but canceled the watch. The developers found that by reading the change, and repeated it with a fake member.

The compaction is remembered with its cluster ID, which every `init`, import and restore changes. Revisions go back under one ID only after an unnoticed rollback of the bucket, which breaks an [assumption](../../docs/guarantees.md#assumptions).
By the code, watches from below the lost compaction then end as compacted until the proxy restarts, forwards another compaction, or the cluster passes that revision. Its highest seen revision is outdated in the same way.

## Cost

One comparison for each watch response.

## Test

`TestWatchGetsNoHistoryBelowAcknowledgedCompaction` and `TestRetainedWatchSurvivesMemberThatLagsBelowCompaction` in `internal/proxy`.
