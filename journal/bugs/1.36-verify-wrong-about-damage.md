# 1.36 `verify` reports existing entries as missing, and promises a repair that does not happen

Status: partly fixed

## Found by

An independent tester (a model) of recovery.

## How it showed

1. With both checkpoints damaged, `verify` said that no revision can be restored, although the whole log existed.
2. It said that a running member repairs a chunk with a flipped bit. Twelve later checkpoints reused that chunk.

## Cause

1. It listed the log only above the damaged checkpoints.
2. `verify` writes nothing, so no member learns of the damage. A reused file is read again once in 64 checkpoints of its lineage, and never while the cluster is idle.

## Fix

1. Without a usable checkpoint, it lists the whole log.
2. Not fixed, and no fix was tried: members would have to read all checkpoints periodically, or `verify` would need write access. Its message now names what starts the repair, a member with an empty directory.

## Cost

None.

## Test

`TestVerifyReplaysWholeLogWithoutUsableCheckpoint` in `internal/ops/replay`. `TestIdleMemberReplacesCheckpointsWithDamagedContent` in `internal/replica/recovery` is expected to fail.
