# 6.20 `verify` misses damaged content in the recovery window

Status: partly fixed; an attempt at the rest failed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

One flipped bit in an old entry failed `history`, and `verify` named nothing.

## Cause

`verify` only listed the window.

## Fix

`verify` reads the newest 20,000 entries of the window, and its checkpoints from the newest on until it has read 4 GiB. It reads a shared file once, and says what it has only listed.

A build without both bounds took 50 s for 26,327 small entries on the development store at 20-80 ms. By extrapolation, a day at the members' highest rate of 230 entries a second
takes 10 hours, before any chunk. It was undone: operators wait for `verify` after a stop, and these objects do not affect its exit status.

## Cost

Up to 20,000 more GETs of entries for each `verify`, and up to 4 GiB and one checkpoint of chunks.

## Test

`TestVerifyNamesDamagedEntryOfTheWindow` and `TestVerifyNamesDamagedChunkOfRetainedCheckpoint` in `tests/undo`.
The expected failure is `TestVerifyNamesDamagedEntryBelowItsBound` there.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- `verify` names a flipped bit in a retained checkpoint's chunk, and exited 0 in 44 runs on a busy cluster.
