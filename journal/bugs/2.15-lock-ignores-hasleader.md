# 2.15 A waiting Lock with hasleader ended late in an outage

Status: fixed

## Found by

An independent tester (a model) of coordination.

## How it showed

The call ended 9 s into an outage of the store, not 2.5 s.

## Cause

It waited 7 s for its withdrawal to time out before it returned.

## Fix

While the store is unreachable, the withdrawal starts in the background.

## Cost

None.

## Test

`TestWaiterThatRequiresLeaderDoesNotWaitForItsWithdrawal` in `internal/api`.
