# 2.23 A waiting Lock loses its turn when its token is revoked

Status: open; no fix is possible

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A client with a password waited in Lock during `rotate-keys`. A younger call got the lock first, and the older one saw no error. Release 0.2 does the same.

## Cause

The member refuses the call at its turn, and withdraws its key. `clientv3` logs in and makes a new call, which is the youngest candidate.

## Fix

None was built. At that moment, a caller that will log in again and one with a leaked token are the same to the member.
Returning the key gives the lock to a revoked token. Keeping it for a repetition makes a refused caller the owner, for as long as a login may take.

## Cost

None.

## Test

`TestWaiterKeepsItsTurnWhenItsTokenEnds` in `internal/api` is expected to fail.
