# 6.20 `verify` misses damaged content in the recovery window

Status: partly fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

One flipped bit in an old entry failed `history`, and `verify` named nothing.

## Cause

`verify` only listed the window.

## Fix

`verify` reads the newest 20,000 entries of the window, and says how many older ones it has only listed.

Open: those entries, and the chunks of retained checkpoints. Reading a day's log at the reference load would make each `verify` take hours, and operators wait for it after a stop.

## Cost

Up to 20,000 more GETs for each `verify`.

## Test

`TestVerifyNamesDamagedEntryOfTheWindow`, and the expected failure `TestVerifyNamesDamagedChunkOfRetainedCheckpoint`, in `tests/undo`.
