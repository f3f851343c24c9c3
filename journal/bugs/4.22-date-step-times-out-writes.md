# 4.22 Puts time out after the store's date steps back and a member restarts

Status: open

## Found by

An independent tester (a model) of the fixes to recovery and the operator's tools.

## How it showed

The store's date stepped back by 5 or 60 minutes under three members, and one restarted. In bursts of up to a minute, a third of its puts failed with `request timed out`. Some failed in 5 of 5 runs, and none in 2 runs without the restart. Release 0.2 has the bug too.

## Cause

Inferred: the other members keep the old date for 5 minutes (`clockStepTimeout`). The restarted one has the new date, and corrects the log's date every 6 s, which is the period of the failures.

## Fix

None was attempted.

## Cost

None.

## Test

The expected failure `TestRestartedMemberWritesAfterBackwardDateStep` in `tests/undo`. It repeats the trigger, but did not show the bug in its first run.
