# 1.34 One wrong response deletes the start of the recovery window

Status: fixed

## Found by

An independent tester (a model) of recovery.

## How it showed

After one empty listing, or one flipped bit in a download, an intact checkpoint was marked as damaged and later dropped. A revision of 40 s ago was outside a window of 24 h.

## Cause

The collector took a listing as proof that a chunk is missing, and a restore took one response as proof that it is damaged.

## Fix

A GET confirms a chunk that a listing lacks. If the chunk exists, the collector deletes nothing and lists again later. A chunk is damaged only after three reads with a wrong checksum.

A member whose link or memory damages three reads of one chunk is still believed.

## Cost

A damaged chunk is read three times.

## Test

`TestEmptyListingMarksNoCheckpointAsDamaged` in `internal/replica/recovery`, and `TestChunkDamagedInTransitIsReadAgain` in `internal/ops/replay`.
