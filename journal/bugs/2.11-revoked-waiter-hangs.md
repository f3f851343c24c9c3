# 2.11 A waiter whose lease was revoked kept waiting

Status: fixed

## Found by

An independent tester (a model) of coordination.

## How it showed

The revocation of a lease with many keys did not end its waiting Lock call.

## Cause

After a large revision the tracker scans the candidates instead of reading events, and only an event woke the waiter of a deleted key.

## Fix

A scan wakes every waiter whose key it did not find. Beyond the first 30,000 or so candidates, which the tracker does not hold, a waiter learns it when the queue reaches it.

## Cost

One lookup for each waiter in a scan.

## Test

`TestScanWakesWaiterWhoseKeyIsGone` in `internal/api/lock`.
