# 2.23 A waiting Lock loses its turn when its token is revoked

Status: open; two attempts failed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A client with a password waited in Lock during `rotate-keys`. A younger call got the lock first, and the older one saw no error. Release 0.2 does the same.

## Cause

The member refuses the call at its turn, and withdraws its key. `clientv3` logs in and makes a new call, which is the youngest candidate.

## Fix

None. At its turn, a caller that will log in again and one with a leaked token are the same to the member.
Returning the key gives the lock to a revoked token. Keeping it for a repetition makes a refused caller the owner, for as long as a login may take.

An attempt refused the call earlier: each waiter checked its token every second, and after a refusal its key stayed in the queue until its turn, so that the repetition could join it.
In a test of one member, 900 waiters logged in and put their keys again within 8 s. It was undone for two reasons:

- The refused call's put kept the key after the repetition was cancelled, so a caller that had left stayed a candidate, outside the limit on waiters. Without the change that key was deleted.
- A waiter whose turn comes before its login still loses it, as the test below did.

A repetition cannot take over that put, because `clientv3` sends nothing that tells it from another call with the same lease.

A second attempt (ed9e7577) refused the call at its turn, and withdrew its key 2 s later. It was undone because it gave a lock two holders ([42.2](42.2-late-withdrawal-deletes-holder.md)).

## Cost

None.

## Test

`TestWaiterKeepsItsTurnWhenItsTokenEnds` in `internal/api` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case still shows it. The argument covers only the moment of the turn: a member could refuse the waiter when its token ends, and keep the key for a few seconds or until its turn, so that a repetition with the same lease keeps its position.
- Read only. The argument holds at the waiter's turn; an earlier refusal would help only some waiters, and d575686 records that attempt.
