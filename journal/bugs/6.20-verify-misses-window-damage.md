# 6.20 `verify` misses damaged content in the recovery window

Status: open

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

One flipped bit in an old entry failed `history`, and `verify` named nothing.

## Cause

`verify` only lists the window.

## Fix

Not attempted. Reading a day's log at the reference load would make each `verify` take hours. `tailrace log --since` decodes the entries.

## Cost

None.

## Test

The expected failure `TestVerifyNamesDamagedEntryOfTheWindow` in `tests/undo`.
