# 7.37 A downtime ends the proxy's idle watches as compacted

Status: open; no fix was tried

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A watch of `clientv3` through the proxy had no event since before a compaction. After all members were down for 7 s, it ended as compacted. The proxy of release 0.2 keeps it.

## Cause

The proxy now ends a stream that has had no member for 5 s, which Patroni needs. It does not pass on the watch's position, so the caller resumes after its last event, as on a direct connection.

## Fix

None. The progress notification of [5.16](5.16-rotation-ends-idle-watch.md) is left to try.

## Cost

None.

## Test

`TestIdleWatchSurvivesDowntimeAfterCompaction` in `tests/proxy` is expected to fail.
