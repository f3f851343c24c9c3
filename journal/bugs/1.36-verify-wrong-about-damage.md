# 1.36 `verify` reports existing entries as missing, and promises a repair that does not happen

Status: fixed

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
2. Every 5 minutes, the member that collects garbage reads the next 16 chunks of each of the two newest checkpoints, and has a damaged one replaced.
   A full rotation takes about 3 hours for each GiB of a checkpoint. In a busy cluster the chunks change, so the rotation is a sample, beside the reading once in 64 checkpoints.
   The message of `verify` names what starts the repair at once, a member with an empty directory.

## Cost

Up to 34 GETs and 64 MiB every 5 minutes for the whole cluster, also while it is idle.

## Test

`TestVerifyReplaysWholeLogWithoutUsableCheckpoint` in `internal/ops/replay`. `TestIdleMemberReplacesCheckpointsWithDamagedContent` in `internal/replica/recovery`.

## Independent check

An independent tester (a model) damaged both checkpoints of an idle cluster. The first reading gave one intact checkpoint. The other reused a damaged chunk, because its parent was dropped before it could be marked.
A later reading finds that chunk. The test checks on simulated time that no damaged chunk remains; on real processes the second reading was not awaited.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With both checkpoints of an idle cluster damaged, `verify` found the data whole. The first scrub produced one intact checkpoint, but the other reused a damaged chunk, because its parent was dropped during the three reads (4 runs, tiny database); the second scrub was not awaited.
- Rereads over a link with flipped bits, short bodies, 404 or 500 for 90 s stopped no member and lost nothing, but all except 500 had intact checkpoints replaced. Two rereads repaired both damaged checkpoints of an idle cluster.
