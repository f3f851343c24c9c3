# 1.43 A denied retirement marker blocked a start and the truncation

Status: fixed for up to seven adjacent denied records. The sequential mode for log below feature version 3 was deleted, with its test.

## Found by

An independent tester (a model) of the fixes of 1.12 and 9.14.

## How it showed

The file of one marker had lost its permissions, so MinIO answered with status 403. A member behind the truncation did not start, although release 0.2 does. A sweep of that segment stalled the truncation, as in 0.2.

## Cause

The reads and the PUT of a marker repeat a 403 without end. `IsRetired` waited for its GET even after the listing had decided.

## Fix

A listed marker cancels that GET, and the comparison of checksums gives up as it does after status 500.

After ten PUTs of a marker with status 403 or 500, the collector leaves that segment out of its step. It removes no object of it, so no object is removed before its segment's own marker is stored.
Each sweep tries again. If the marker is new, the next step also takes the following segment, whose marker retires both. The gap is one that a crashed collector can leave too.
The collector never advances beyond its last stored marker, so a store that denies all markers makes it skip nothing. Each step that stores none takes one segment more than the last, up to eight, which bounds the work while the store denies all markers.

A new marker is not skipped in the part of the log that release 0.1.2 may be able to apply. Its collector takes a marker for proof of all lower ones, and would delete a segment whose pins still count as valid.

## Cost

A database that such a marker contradicts counts as unconfirmed, not as diverged.
The skipped segment stays in the bucket, and delays each sweep by about 18 s. If a sweep stores its marker later, that marker has no checksums ([9.14](9.14-full-disk-deletes-last-copy.md)).

## Test

`TestListedMarkerNeedsNoRead` in `internal/log/retention`, and `TestDeniedMarkersBlockNoRestore` in `internal/replica/recovery`. The original case starts in 9.5 s.

For the PUT: `TestDeniedMarkerBlocksNoSweep`, `TestDeniedMarkerBlocksNoCollection`, `TestAdjacentDeniedRetirementRecordsBlockNoCollection` and `TestDenialOfAllMarkersSkipsNoSegment`. On MinIO, with a marker's file without permissions, 42 segments were retired in 90 s instead of 1, and `verify` passed.
`TestManyAdjacentDeniedRetirementRecordsBlockNoCollection` passes with seven denied records, and has the expected failure with eight.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On MinIO the member started in 10 s after SIGTERM and after SIGKILL, and kept its database as unconfirmed. Each half of the fix has a test that fails without it.
- Three runs of random faults with rejected markers, one beside members of 0.2, had no violation in 29,410 writes. Behind a gap in the markers, stopped, killed, paused and new members of 0.3 and of 0.2 served all keys, and `verify`, `status`, `log`, `history`, the preview of `revert` and `restore --from` succeeded. A write timed out when the GET of the marker of a segment that the log had not reached was denied too (one run; not compared with an earlier build).
