# 7.10 Calls blocked after Close, and a login through the proxy had no timeout

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

A Get returned a minute after `Close`. A login without a deadline had not ended after 60 s without members.

## Cause

The client retried gRPC's error for a closed connection with backoff, within each of the 100 repetitions of `clientv3`. The proxy treated logins like Lock calls.

## Fix

That error ends the attempts. Logins get the proxy's default timeout, and so does the wait of `HashKV` for a connection.

## Cost

A login without a deadline that waits more than 30 s for its hash fails with `Unavailable`.

## Test

`TestCallsEndSoonAfterClose`, `TestStreamsAndLoginsEndWithoutMember`.
