# 6.24 `log --from` reads a padded position as octal

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

`--from 00000000000000000100` showed entry 64.

## Cause

The flag library infers the base from leading zeros.

## Fix

The flag is always decimal.

## Cost

None.

## Test

`TestLogTakesPaddedPositionAndShowsRevocations` in `tests/undo`.
