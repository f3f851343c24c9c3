# 6.11 One cut-off server blocks `history` and the cut-over

Status: fixed

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

`history --endpoints` never ended, and `import --follow` refused every cut-over.

## Cause

The client spread its calls over all endpoints. A member without the store keeps a watch open, and a partitioned etcd member lets calls time out.

## Fix

`history` replays the log after 10 s without an event or the end. The import sends its calls to a member that has just answered a linearizable read.

## Cost

The import connects to each etcd member and lists the leases every 2 s.

## Test

`TestHistoryReplaysIfTheWatchStalls` in `tests/undo`, `TestCutOverAsksOnlyCurrentMember` in `tests/etcd`.
