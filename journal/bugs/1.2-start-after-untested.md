# 1.2 No test of the store tries `start-after`

Status: fixed

## Found by

An independent tester (a model).

## How it showed

On a mock that ignored `start-after`, a cluster started, and no wiped member returned after the first truncation.

## Cause

The self-test listed only by prefix.

## Fix

The self-test, which `check-store` runs too, lists after a directory that exists, one that does not, a key that exists, one that does not, and the last key.

## Cost

Three PUTs and five LISTs at each start, beside the other checks.

## Test

`TestSelfTestDetectsWrongStartAfter` in `internal/objectstore`.
