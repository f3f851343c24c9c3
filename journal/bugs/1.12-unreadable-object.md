# 1.12 An object that the store cannot read is retried without end

Status: partly fixed

## Found by

Independent testers (models) of the dependencies and of the log.

## How it showed

After one flipped bit on MinIO's disk, a new member never served, and `verify` gave no verdict.

## Cause

Every failed read counted as an outage.

## Fix

An object is unreadable after ten reads in a row that get status 500 or MinIO's `SlowDownRead`, each followed by a successful read of `cluster.json`.
Even that may be transient, so it never counts as damage:

- A restoring member and `restore --from` skip a checkpoint with an unreadable chunk. They try it again if no older state replaces it.
- An unreadable copy of a manifest is retried after the other copies.
- `verify` ends with an error that names an unreadable chunk or entry.

## Independent check

An independent tester (a model) of the fix found two regressions. The first fix counted every failed read, and treated an unreadable object as damaged.

- One member's cut responses, throttling, or 90 s without one of two SeaweedFS volume servers made the collector delete intact checkpoints and the recovery window.
- After 12 s of throttling, `verify` reported damage, and `restore --accept-gap` kept 19 of 200 keys.

Excluding those errors is not enough, because no status says that a fault is permanent. So the damage reports and the repair of unreadable entries were undone.

## Still open

Members and tools retry without end an unreadable entry that they need, a manifest without a readable copy, a member record, a stop report and a retirement marker.
So does `verify`, for the entries that it reads to find the tail or to check a checkpoint. Only the next regular checkpoints replace an unreadable one.

## Cost

One more GET after each read of these objects that gets one of those two errors.

## Test

`unreadable_test.go` in `internal/replica/recovery` and `internal/ops/replay`. `TestRunningMemberRepairsUnreadableEntry` is expected to fail.
