# 4.20 An idle log kept getting entries after a raise to feature version 4

Status: fixed

## Found by

An independent tester (a model) of the fix of [4.15](4.15-outage-shortens-retention.md), which caused it.

## How it showed

With a retention of 30 s, an idle log got a PUT every 2 s for all 90 s of the run.

## Cause

A mark of version 3 did not set `markedHistoryBytes`. If it covered all history, version 4 added no mark, and the history counted as unmarked for ever.

## Fix

Such a mark sets it too. Apply does not read the field, so version 3 is unchanged.

## Cost

None.

## Test

`TestMarkFromBeforeRaiseNeedsNoFurtherEntries` in `internal/state`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes: an idle log got no entries after the raise.
