# 1.42 After a missed pin, a late PUT is reported as two winners

Status: open; no fix was tried

## Found by

The simulation, during the fix of [1.39](1.39-late-put-after-missed-pin.md).

## How it showed

A resumed member stopped with `has two winners` on a store that had overwritten nothing. It should have restored a checkpoint. This was not shown on real processes.

## Cause

The collector missed the member's pin and deleted an entry that the member knew. A late PUT then created that position again. `compareResponse` trusts the pin, and does not read the retirement marker.

## Fix

None. Reading the marker is not enough: a retired segment whose pin the collector has seen is still complete, so that would also hide a real overwrite there.

## Cost

None.

## Test

`TestLatePutAfterMissedPinIsNoConflict` in `internal/log` is expected to fail.
