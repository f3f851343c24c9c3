# 6.12 After a deleted prefix, nothing names the most advanced member

Status: fixed

## Found by

An independent tester (a model) of users' procedures.

## How it showed

Each exit message offered its own directory. The restore from the wrong one succeeded with 1 of 51 keys.

## Cause

Only the bucket had the positions.

## Fix

Every exit message that offers a rebuild names the position of the directory, and says to compare it with those of all other members. That includes a member that was stopped before the deletion, and one that finds a new cluster in the prefix.

## Cost

None.

## Test

`TestExitMessageNamesPositionOfDataDirectory` in `internal/replica/recovery`.
