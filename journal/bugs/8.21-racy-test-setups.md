# 8.21 Two test setups raced with the members on an overloaded machine

Status: fixed

## Found by

A run of `.ci/run`.

## How it showed

`TestMemberWithStalledDiskSendsClientsAwayAndReturns` waited in vain for the member to leave. In `TestRollbackStopsMemberAndKeepsItsState`, the member stopped rightly, but named entry 64 instead of 100.

## Cause

Both causes are inferred from the logs of one failure each. The first test stopped writing at a lag of 1 s, which a lack of CPU time caused before the stalled disk had any effect.
The second deleted the oldest entries first, so the member saw a gap before the rollback was complete.

## Fix

The first writes again until the lag outlasts the writes. The second deletes the newest entries first. No assertion changed.

## Cost

Three tests take up to 2 s longer.

## Test

Those tests.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. No assertion changed: the first setup requires a longer lag, and the second deletes the same objects in reverse order.
