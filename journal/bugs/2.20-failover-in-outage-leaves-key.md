# 2.20 A Lock that failed over during an outage failed, and then held the lock

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

A waiting call's member was killed during an outage of the store. The call timed out on a second member, and its key held the lock afterwards.

## Cause

The second member revokes earlier attempts after its own put. When that timed out, it cleaned up only its own.

## Fix

It now withdraws the earlier attempts' puts in the background too. Under a [caller's request ID](2.4-lock-ignores-request-id.md) it first repeats the put that created the key, to learn the create revision that the other puts name.

## Cost

A further attempt of the same call can lose its turn.

## Test

`TestAttemptThatTimesOutAlsoWithdrawsPutOfKilledMember` in `internal/api`. It fails with the withdrawal of the earlier puts taken out.

## Independent check

An independent tester (a model) of the API found that the first fix left the keys of all 19 calls under a caller's request ID that timed out. `TestAttemptThatTimesOutWithdrawsJoinOfKilledMember` shows that case.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case with a kill and an outage of 70 s left no key, also under request IDs.
