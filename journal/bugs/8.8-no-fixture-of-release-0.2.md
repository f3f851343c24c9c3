# 8.8 No test opened the data of release 0.2

Status: fixed

## Found by

A review (by a model) of the tests.

## How it showed

There was no fixture at feature version 3, and the tests with an earlier release were skipped if git lacked its commit.

## Cause

The fixture generator had not run since a killed process's pin keeps its tombstones. It waited forever for them to go.

## Fix

The generator ignores tombstones, and adds prefix quotas, a rate and a withdrawn Lock call. Commit `04ffa0f` wrote the fixture `0.2` with it.
A member of that commit and one of this build now answer the same requests on one log, which also guards the texts of stored refusals. With `CI` set, a missing commit is a failure.

## Cost

None.

## Test

`tests/compatibility`, with `TestReleasesGiveEqualResponses`, and `TestRollingUpgrade/0.2` in `tests/faults`.
