# 5.8 AuthStatus accepted an invalid token

Status: fixed

## Found by

The project had recorded it. An independent tester (a model) of client histories reproduced it.

## How it showed

AuthStatus succeeded with the token `invalid.1`, which etcd refuses.

## Cause

It never read the token.

## Fix

It verifies a token if there is one. It still accepts `anonymous`, which proxies send for a caller without a token.

## Cost

None.

## Test

`TestAuthStatusRefusesInvalidToken` in `internal/api`.
