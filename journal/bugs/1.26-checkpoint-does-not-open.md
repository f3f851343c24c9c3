# 1.26 A verified checkpoint that does not open blocks every restore

Status: fixed

## Found by

An independent tester (a model) of the core.

## How it showed

One bit of the snapshot's MANIFEST flipped during an upload. Wiped members then repeated `restore failed`, and never tried the older checkpoint.

## Cause

Mutable files are uploaded last and were not checked. A failure to open a checkpoint counted as a fault of the local disk.

## Fix

The author computes their checksums just after it has opened the snapshot, and cancels the checkpoint if it uploads other bytes.
Members, `restore` and `verify` treat a checkpoint that does not open as damaged, unless the cause is an error of the operating system or an unknown format.

## Cost

One more read of the mutable files.

## Test

`TestSnapshotThatIsDamagedDuringUploadIsNotPublished` and `TestCheckpointThatDoesNotOpenIsSkipped` in `internal/replica/recovery`, and `TestVerifyAndRestoreSkipCheckpointThatDoesNotOpen` in `tests/undo`.
