# 7.25 A watch through the proxy gets history that its caller has just compacted

Status: fixed

## Found by

CI, in which `test_watch_reports_compaction` of python3-etcd3 failed once through the proxy.

## How it showed

A watch from below an acknowledged compaction got the old events, not the compaction error. The events were correct.

## Cause

The compaction and the watch can go to different members, and the second may not have applied it yet. That was read from the code, and repeated with a fake member.

## Fix

The proxy remembers its last successful compaction, and cancels a later watch as compacted if a member sends it an event from below that revision.
A watch without such an event misses nothing, and continues. Clients with several endpoints can still reach a lagging member, as with etcd.

## Cost

One comparison for each watch response.

## Test

`TestWatchGetsNoHistoryBelowAcknowledgedCompaction` in `internal/proxy`.
