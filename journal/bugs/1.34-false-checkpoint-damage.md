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

The tester then showed two more faults:

- A member whose own disk returned wrong bytes reported intact checkpoints as damaged, with the same effect. A wrong mark is now harmless to the window:
  after a truncation, the oldest checkpoint is retained despite its mark, unless another one precedes the window.
- The first fix stopped the collector at a chunk with damaged metadata, which MinIO neither lists nor returns. Such a chunk counts as damaged again.

## Independent check

An independent tester (a model) deleted a chunk of a restored cluster's first checkpoint. The retained damaged checkpoint displaced its intact successor, so the states up to the fourth checkpoint were lost; the earlier code kept them.
The next usable checkpoint is now retained too. Test: `TestSuccessorOfDamagedWindowBaseIsRetained`.

## Cost

A damaged chunk is read three times. The recovery window can hold one more checkpoint.

## Test

`TestEmptyListingMarksNoCheckpointAsDamaged`, `TestDamageMarkKeepsOnlyBaseOfWindow` and `TestCheckpointWithUnlistedUnreadableChunkIsReplaced` in `internal/replica/recovery`, and `TestChunkDamagedInTransitIsReadAgain` in `internal/ops/replay`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The earlier tester's four cases pass at b9c1680, as do false damage reports in an idle cluster. A really damaged seed displaced its intact successor; that passes at 4fdfa56.
- The original case passes. After false damage marks from a corrupting link, every sampled revision of the window was restored.
