# 6.41 `restore --from-data-dir` chose a diverged database

Status: fixed

## Found by

An independent tester (a model) of the operator's tools, from a lead that the project had recorded.

## How it showed

A member found that its database came from a copy of the prefix, installed a checkpoint, and stopped before it served. A restore from its directory had the foreign keys, without a warning. Release 0.2 does the same.

## Cause

The tool took the more advanced of `state/` and `replaced/`, and ignored the mark of a diverged database.

## Fix

It skips and names a marked `replaced/` if `state/` has data. A marked database that is the only one is still restored, with the warning about a wrong database.

## Cost

None.

## Test

`TestStoppedStateSkipsReplacedDatabaseThatDiverged` in `internal/replica/recovery`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- In the original case, the restore named and skipped the diverged database, and had no foreign key.
