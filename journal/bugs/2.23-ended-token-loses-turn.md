# 2.23 A waiting Lock loses its turn when its token is revoked

Status: fixed for a caller with its own lease that logs in within 2 s

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A client with a password waited in Lock during `rotate-keys`. A younger call got the lock first, and the older one saw no error. Release 0.2 does the same.

## Cause

The member refuses the call at its turn, and withdraws its key. `clientv3` logs in and makes a new call, which is the youngest candidate.

## Fix

The member still refuses the call at its turn, but withdraws the key of a `clientv3` caller 2 s later (`internal/api/lock/relogin.go`). The repetition joins the key, and owns the lock at once.
A caller that has lost its access is never told that its key is the owner, and a late withdrawal is one that the protocol already allows.

Each waiter of such a user would delay the lock in turn. So after a wait that no repetition has used, that member makes none for a minute.
A call without a lease gets a new one with each repetition, and so has nothing to keep.

## Failed attempt

An earlier one refused the call earlier: each waiter checked its token every second, and after a refusal its key stayed in the queue until its turn, so that the repetition could join it.
In a test of one member, 900 waiters logged in and put their keys again within 8 s. It was undone for two reasons:

- The refused call's put kept the key after the repetition was cancelled, so a caller that had left stayed a candidate, outside the limit on waiters. Without the change that key was deleted.
- A waiter whose turn comes before its login still loses it, as the test below did.

A repetition cannot take over that put, because `clientv3` sends nothing that tells it from another call with the same lease.

## Cost

The waiters of a user who has lost access delay a lock by about 2 s for each member. If the member is killed in those 2 s, the key stays until its lease ends, as in 9.9.

## Test

`TestWaiterKeepsItsTurnWhenItsTokenEnds` and `TestWaiterThatCannotLogInLosesItsKey` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case still shows it. The argument covers only the moment of the turn: a member could refuse the waiter when its token ends, and keep the key for a few seconds or until its turn, so that a repetition with the same lease keeps its position.
- Read only. The argument holds at the waiter's turn; an earlier refusal would help only some waiters, and d575686 records that attempt.
