# 6.47 The source bucket becomes full while `move` seals it

Status: fixed

## Found by

An independent check, in two of two runs, with a quota that took `move.json` and only some of the 64 seals.

## Cause

`move` waited for all seals of a window, and retried the refused ones without end. Members had stopped at the lowest seal, so they neither served nor freed space.

## Fix

Only the lowest seal matters, so a refused one above it is ignored. For a vacant position below it, and for `move.json`, the command deletes `reserve/`, so a full bucket can be moved.
If that is not enough, it names the cause and waits.

## Test

`TestMoveFromFullBucket`
