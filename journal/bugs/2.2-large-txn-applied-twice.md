# 2.2 A transaction that was sent once applied twice

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

A member stopped while the store refused writes. A transaction of more than 384 operations ended with `Canceled`, `clientv3` sent it to another member, and both copies applied.

## Cause

Each path converted the server's own cancellation by itself, and those of a large transaction and of a deferred command's second proposal did not.

## Fix

Every write that has passed admission now ends in `asyncWrite.finish`, which reports a cancellation as `server stopped`. Clients do not repeat a write after that.

## Cost

None.

## Test

`TestAbortedWriteEndsWithErrorThatClientsDoNotRepeat` in `internal/api`.
