# 1.19 A stop ends while applied entries are missing

Status: fixed

## Found by

An independent tester (a model) of the log.

## How it showed

Only the newest of 20 deleted entries was put back. The member served, and withdrew its report.

## Cause

The check compared only the entries that the listing had.

## Fix

A stop ends only if the log has every applied entry above the newest checkpoint.

## Cost

None.

## Test

`TestPartialRepairDoesNotEndStop` in `internal/replica/recovery`.
