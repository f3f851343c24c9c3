# 1.43 A denied retirement marker blocked a start and the truncation

Status: partly fixed; no fix was tried for the rest

## Found by

An independent tester (a model) of the fixes of 1.12 and 9.14.

## How it showed

The file of one marker had lost its permissions, so MinIO answered with status 403. A member behind the truncation did not start, although release 0.2 does. A sweep of that segment stalled the truncation, as in 0.2.

## Cause

The reads and the PUT of a marker repeat a 403 without end. `IsRetired` waited for its GET even after the listing had decided.

## Fix

A listed marker cancels that GET, and the comparison of checksums gives up as it does after status 500. The sweep could skip the segment; that is left to try.

## Cost

A database that such a marker contradicts counts as unconfirmed, not as diverged.

## Test

`TestListedMarkerNeedsNoRead` in `internal/log/retention`, and `TestDeniedMarkersBlockNoRestore` in `internal/replica/recovery`. The original case starts in 9.5 s. `TestDeniedMarkerBlocksNoSweep` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On MinIO the member started in 10 s after SIGTERM and after SIGKILL, and kept its database as unconfirmed. Each half of the fix has a test that fails without it.
