# 25.3 A write with many reads fetches its values one at a time

## Found by

An independent check by a model.

## How it showed

On a downloading member, 14 of 15 transactions with a put and 120 reads of single keys reached the client's timeout of 5 s. Release 0.4 has it too.

## Cause

The check of the response's size executed the reads in turn, before the stage that fetches their values together.

## Fix

The two stages changed places. Five such transactions then took about 0.5 s each.

## Test

`TestReadsOfWriteFetchTheirValuesInParallel` in `tests/recovery`.
