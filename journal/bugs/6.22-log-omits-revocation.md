# 6.22 `log KEY` omits the revocation that deleted the key

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

The output had the put, but not the LeaseRevoke.

## Cause

The filter knew only puts, deletions and transactions.

## Fix

It also selects withdrawals of the key, and all revocations and expiries, because the log does not show a lease's keys.

## Cost

More lines of output.

## Test

`TestLogTakesPaddedPositionAndShowsRevocations` in `tests/undo`.
