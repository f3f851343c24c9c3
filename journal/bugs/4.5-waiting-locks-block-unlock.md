# 4.5 Waiting Lock calls made Unlock fail

Status: fixed

## Found by

A model that reviewed the finds of independent testers.

## How it showed

With about 6,600 waiting Lock calls on one connection to a member of 1 GiB, every Unlock of that connection got `too many requests`.

## Cause

The waiters held the connection's request memory until an Unlock that needed it. On a larger member they could take all its HTTP/2 streams instead. Releases also waited in the admission queues of all other writes.

## Fix

Unlock, Resign and LeaseRevoke use the reserve of [3.1](3.1-full-memory-share-expires-leases.md). Up to 16 a second of each skip admission, for each client. Lock and Campaign calls may take only seven eighths of a connection's streams.

## Cost

A user can exceed its `--user-rate` by those releases. The speed was not measured.

## Test

`TestLoginsRenewalsAndReleasesNeedNoSharedMemory`, `TestReleasesDoNotWaitForAdmission` and `TestLockWaitersLeaveAStreamForUnlock` in `internal/api`.
