# 1.7 After a rollback, the member with the only copy restores over it

Status: fixed

## Found by

The project had recorded it, and an independent tester (a model) reproduced it on real processes.

## How it showed

A bucket was rolled back, and a new member rewrote and truncated the lost positions. The member that had applied them then restored, and deleted its database.

## Cause

A truncated log cannot be compared with the applied entries, so a rollback looks like any truncation.

## Fix

The member cannot tell the two apart, so it keeps every database that a truncation replaces, in `unconfirmed/`. It deletes that only when the disk is short of space (since [1.38](1.38-second-truncation-deletes-last-copy.md)):
an ordinary pause must not fill a disk. It still serves the history of the bucket, like the other members.

## Cost

The space of a second database after each restore that a truncation causes.

## Test

`TestRestoreKeepsDatabaseThatTruncatedLogCannotConfirm` in `internal/replica/recovery`.

## Independent check

An independent tester (a model) of the fix showed that the disk alarm preceded the deletion of `unconfirmed/`, refused puts and compacted the history.
The disk monitor now deletes the directory before it reports a shortage. Test: `TestUnconfirmedDatabaseIsDeletedBeforeDiskAlarm` in `tests/resources`.
