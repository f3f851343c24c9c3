# 6.3 `revert` applies a write again after its exit

Status: fixed

## Found by

An independent tester (a model) of recovery.

## How it showed

One attempt waited in a member that could not write, and the retry succeeded elsewhere. A client deleted the key, and the first attempt then created it again.

## Cause

The attempts had no request ID. Their comparison with revision 0 holds again after a deletion.

## Fix

All attempts of a transaction share one UUIDv7. If the first attempt is refused for its timestamp, the transaction uses an ID without one.

## Cost

The cluster stores each response for 10 minutes.

## Test

`TestDelayedAttemptOfRevertHasNoEffect` in `tests/undo`.
