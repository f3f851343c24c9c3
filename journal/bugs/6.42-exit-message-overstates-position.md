# 6.42 A killed member's exit message names a position that its database lacks

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

After a deleted prefix, a killed member reported position 101, and a stopped one 100. The runbook selects the first, whose restore had 5 of 101 keys.

## Cause

The fix of 6.12 took the position from the checksums of applied entries, which are up to 30 s ahead of the flushed database.

## Fix

Every such message opens the closed databases as `restore --from-data-dir` does, and names that position. Stop reports in the bucket keep the applied position, because they are witnesses.

## Cost

A read-only open of the database when a member stops.

## Test

`TestExitMessageAfterCrashNamesPositionOfDatabase` in `internal/replica/recovery`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case names positions 100 and 5, which match the restores. A killed member whose database is empty now prints only the message of a prefix that is not initialised.
