# 1.21 One stray `retired/` marker stops the cluster

Status: partly fixed; no fix is possible for the rest

## Found by

The project had recorded it, and an independent tester (a model) reproduced it on real processes.

## How it showed

With a marker ten segments above the tail, no member could start, and the running ones stopped at that segment.

## Cause

A marker retires every segment below it.

## Fix

A member deletes the markers beyond the last entry and the newest checkpoint, in its periodic survey and when it finds no usable checkpoint. GETs confirm the end of the log.

A true marker follows the verification of a checkpoint above its segment, and that verification is an entry of the log. So a member also deletes the markers between the newest checkpoint
and the last entry, if it can read every entry there and none verifies a later checkpoint. A wrong listing cannot imitate that.

## Cost

Two LISTs and a GET in each survey of the bucket. With a marker inside the log, one read of the log above the newest checkpoint.

## Test

`TestStrayRetirementMarkerIsDeleted`, `TestMarkersOfLostEntriesAreKept` and `straymarker_test.go` in `internal/replica/recovery`.

## Independent check

An independent tester (a model) of the fix let the log grow into the segment of a stray marker. An outage of 4 s then stopped all members, because each survey read the marker; 0.2 kept serving.
A marker now overrides a valid pin only if the next segment has its first object or its own marker, as after every true retirement.
Tests: `TestStrayMarkerOfLastSegmentStopsNoServingMember`, `TestMemberPausedInSegmentWithStrayMarkerServesAgain` and `TestEveryCollectedSegmentIsConfirmedAsRetired`.

A second independent tester (a model) found that a member that was cut off while the log left the marked segment did not serve alone; 0.2 did.
It now deletes the marker and opens its database again. Test: `TestMemberPausedBelowStrayMarkerServesAlone`.

## What remains

Markers of the last segment and of a neighbouring one above the newest checkpoint are kept, and no member starts. A copy of a running cluster that took `retired/` last
has the same objects, and there the markers are the only evidence of lost writes. `TestMemberStartsBelowConsecutiveStrayMarkers` is expected to fail.
