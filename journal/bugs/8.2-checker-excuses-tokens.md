# 8.2 The history checker ignored ended watches and invalid tokens

Status: fixed

## Found by

An independent tester (a model) who read the tests.

## How it showed

A fault run in which four watches ended with `invalid auth token` had no violation, and no run could have found 5.1.

## Cause

The recorder only logged the end of a watch, and marked every invalid token as expired.

## Fix

The history has each watch's error, the login behind each attempt, and the rotations. Only the token's age or a rotation after its login excuses an invalid token, and a token that works after a rotation is a violation.

## Cost

A history from `faultcheck record` needs its rotations added, like its restarts.

## Test

The defects `an error ends the watch`, `access with a replaced key` and `an invalid token without an expiry or a later rotation` in `internal/testing/historycheck`.
