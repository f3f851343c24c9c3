# 8.6 Tests avoid the windows of 1.4 to 1.6

Status: fixed

## Found by

A review (by a model) of the tests.

## How it showed

Tests waited 1.5 s or 2 s after the deletion of a prefix. Two planted pin bugs counted as caught if a member merely stopped.

## Cause

The tests were written to the documented limits.

## Fix

Writes now follow the deletion at once. The mistakes of the simulation also pause a member during its survey, and leave the record of a killed member.
The planted pin bugs also remove the surveys, run only seeds without a mistake, and must break a promise or progress.

## Cost

None.

## Test

`TestLostPrefixStopsMembers`, `TestFixedSeeds`, and `go run ./internal/testing/simulation/mutate`.
