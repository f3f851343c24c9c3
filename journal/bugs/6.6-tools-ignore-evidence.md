# 6.6 `restore --from` and `verify` ignore evidence of damage

Status: fixed

## Found by

An independent tester (a model) of recovery.

## How it showed

They exited with 0 despite a stop report, an empty newest entry, a missing `checkpoints/verified/` object, or a missing entry below 44 others at feature version 2.

## Cause

They used fewer witnesses than members do, and `verify` checked only the checkpoints that were listed.

## Fix

A stop report is a witness of the tail, and `restore` needs `--accept-gap` unless its point precedes the reported entry. `verify` reports an empty entry at any position that is not retired,
and compares the listing with the replayed catalog. A hole that stays vacant for 5 s below 16 entries without a predecessor counts as a gap; members suspect one at the same count.
With fewer entries above it, the bucket is the same as after a crash.

## Cost

One more LIST. Below feature version 3, a crash that leaves 16 entries above a hole now needs `--accept-gap`, and fails `verify` until a member has started.

## Test

`internal/ops/replay/tail_test.go`, `tests/undo/evidence_test.go`.
