# 6.25 `restore --from-data-dir` fails on a read-only mount

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

It failed, and advised stopping the member.

## Cause

It opened the lock files for writing.

## Fix

On such a mount it takes shared locks, and deletes no temporary files.

## Cost

None.

## Test

`TestDataDirectoryOpensOnReadOnlyMount` in `cmd/tailrace`.
