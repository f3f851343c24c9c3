# 6.46 Tools wait without end once their endpoints are gone

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

`revert`, `export` and `import --endpoints` were still running, without a message, 660 s after their only endpoint was killed.

## Cause

A call of `clientv3` waits for a connection, and several calls had no deadline. The limit of 6.33 covers only the store.

## Fix

Every unary call of a tool fails after 10 minutes without an answer. `import --follow` is exempt, because it must outlast etcd's faults.

## Cost

These tools no longer survive an outage of their endpoints of over 10 minutes, and may fail after as long a pause of their own process.

## Test

`TestCallEndsAfterLossOfEndpoints` in `cmd/tailrace`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- In the original case `import` and `revert` end after 10 minutes with the new message, and `export` ends with a connection error. Downloads of over 10 minutes still succeed, `import --follow` survives an outage of 630 s, and the test fails without the fix.
