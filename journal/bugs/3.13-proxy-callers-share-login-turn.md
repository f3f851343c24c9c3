# 3.13 One caller's wrong logins blocked the logins of a proxy's other callers

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

Beside 300 wrong logins in flight on one connection to the proxy, correct logins on others timed out after 5 s.

## Cause

The queue for hashes identified a connection by its remote address.

## Fix

Logins use the connection of admission control, which includes the proxy's number for its caller.

## Cost

Not measured.

## Test

`TestLoginsOfAProxysCallersTakeTurns` in `internal/api`.
