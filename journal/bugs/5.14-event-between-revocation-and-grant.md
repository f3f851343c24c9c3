# 5.14 A watch delivered a write made between a revocation and a new grant

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

The watcher's member was paused while a role was revoked, a key put and the role granted again. The open stream delivered the put in 12 of 12 trials.

## Cause

Before each response, the stream compared only the auth state of its last check with the present one.

## Fix

The auth state remembers, in memory, the last revocation that a grant has followed. If that is newer than a stream's last check, and the stream's user has changed or one of its roles may have lost a permission, the stream ends with `Unavailable`.

The new grant covers the history, as in etcd. So a watch that is created under it, as `clientv3` does to resume, can read that write.

## Cost

A stream can also end if the revocation and the grant concerned others, and its own user or roles changed harmlessly between the same two responses.

## Test

`TestWatchDeliversNoWriteBetweenRevocationAndGrant` in `internal/api`.
