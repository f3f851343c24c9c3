# 3.14 A login without memory ended its client's watches

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

A member was killed while a client had 1,200 puts behind its rate. 3 of its 10 watches ended with `too many requests`.

## Cause

The login that resumes a watch needed the connection's full request share, and `clientv3` gives up after `ResourceExhausted`.

## Fix

Logins use the reserve of [3.1](3.1-full-memory-share-expires-leases.md), and get `Unavailable` if that is full too.

## Cost

Not measured.

## Test

`TestLoginWithoutMemoryIsUnavailable` and `TestLoginsRenewalsAndReleasesNeedNoSharedMemory` in `internal/api`.
