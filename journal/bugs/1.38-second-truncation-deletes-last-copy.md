# 1.38 A second truncation deleted `unconfirmed/`

Status: fixed

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

After a rollback of the bucket, `unconfirmed/` had the only copy of an acknowledged write. The next restore after a truncation replaced it. No log line named the directory.

## Cause

The fix of [1.7](1.7-restore-over-last-copy.md) kept one database, but a member cannot tell which truncation followed a rollback.

## Fix

The previous database moves to `unconfirmed/earlier/`, and so on. Each such restore logs the directory. A disk that is short of space still deletes them all.

## Cost

The space of one database for each restore that a truncation causes, until the operator deletes the directory or the disk is short of space.

## Test

`TestLaterTruncationsKeepUnconfirmedDatabase` in `internal/replica/recovery`.
