# 8.21 Two test setups raced with the members on an overloaded machine

Status: fixed

## Found by

A run of `.ci/run`.

## How it showed

`TestMemberWithStalledDiskSendsClientsAwayAndReturns` waited in vain for the member to leave. In `TestRollbackStopsMemberAndKeepsItsState`, the member stopped rightly, but named entry 64 instead of 100.

## Cause

The first cause is inferred from the logs of one failure. The first test stopped writing at a lag of 1 s, which a lack of CPU time caused before the stalled disk had any effect.
The second demanded the last entry's key. A running member also audits the entry that was last an interval ago, which is an earlier one if the setup's puts were slow.

## Fix

The first writes again until the lag outlasts the writes. The second accepts any lost entry from a running member, and demands the same one at each restart. Deleting the newest entries first was a wrong guess: the test failed again.

## Cost

Three tests take up to 2 s longer.

## Test

Those tests.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. No assertion changed: the first setup requires a longer lag, and the second deletes the same objects in reverse order.
