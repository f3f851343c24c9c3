# 2.26 A repeated Lock was refused for space while it owned the lock

Status: partly fixed

## Found by

An independent tester (a model) of the API.

## How it showed

A Lock under a request ID succeeded, and a prefix quota filled. Its repetition got `ResourceExhausted`, and its caller held the lock until the lease ended.

## Cause

Each attempt keeps the key by a put of its own, which quotas and NOSPACE refuse.

## Fix

While the key exists, the repetition gets `Unavailable` with the key's name, which is an unknown outcome and no refusal. A repetition succeeds once there is space.

It still does not get the key at once. Two ways were considered, and neither was built. Without its own put, an attempt could return a key that a concurrent one then withdraws. Puts that bypass the quotas would let repetitions add history without a bound.

## Cost

One local read after such a refusal.

## Test

`TestRepeatedLockIsNotRefusedForSpaceWhileItOwnsTheKey` in `internal/api`. Its demand for success is an expected failure.
