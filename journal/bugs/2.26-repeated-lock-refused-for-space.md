# 2.26 A repeated Lock was refused for space while it owned the lock

Status: partly fixed; an attempt at the rest failed

## Found by

An independent tester (a model) of the API.

## How it showed

A Lock under a request ID succeeded, and a prefix quota filled. Its repetition got `ResourceExhausted`, and its caller held the lock until the lease ended.

## Cause

Each attempt keeps the key by a put of its own, which quotas and NOSPACE refuse.

## Fix

While the key exists, the repetition gets `Unavailable` with the key's name, which is an unknown outcome and no refusal. A repetition succeeds once there is space.

It still does not get the key at once. Without its own put, an attempt could return a key that a concurrent one then withdraws. Puts that bypass the quotas would let repetitions add history without a bound.

The repetition of a call whose key was released gets `ResourceExhausted` instead of `AlreadyExists`, and leaves no key.

## Failed attempt

From feature version 3, the repetition waited for its turn without a put. It then withdrew version 0, which no put has, so that no withdrawal could delete the key.
An independent tester (a model) got two holders from it. An attempt waited at feature version 2 on a member that paused. The version rose to 3, NOSPACE was raised, and the repetition succeeded on another member.
The paused member resumed, still saw version 2, and deleted the key by a Txn that compares the mod revision, which only a put changes. The next waiter got the lock while the first lease was alive.
The change was undone.

## Cost

One local read after such a refusal.

## Test

`TestRepeatedLockIsNotRefusedForSpaceWhileItOwnsTheKey` in `internal/api`. Its demand for success is an expected failure.
