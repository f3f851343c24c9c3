# 1.21 One stray `retired/` marker stops the cluster

Status: partly fixed

## Found by

The project had recorded it, and an independent tester (a model) reproduced it on real processes.

## How it showed

With a marker ten segments above the tail, no member could start, and the running ones stopped at that segment.

## Cause

A marker retires every segment below it.

## Fix

A member deletes the markers beyond the last entry and the newest checkpoint, in its periodic survey and when it finds no usable checkpoint. GETs confirm the end of the log.
If the segment of the last entry has a marker too, nothing is deleted, because an incomplete copy of a prefix looks like that.

## Cost

Two LISTs and a GET in each survey of the bucket.

## Test

`TestStrayRetirementMarkerIsDeleted` and `TestMarkersOfLostEntriesAreKept` in `internal/replica/recovery`.

## Independent check

An independent tester (a model) of the fix let the log grow into the segment of a stray marker. An outage of 4 s then stopped all members, because each survey read the marker; 0.2 kept serving.
A marker now overrides a valid pin only if the next segment has its first object or its own marker, as after every true retirement.
Tests: `TestStrayMarkerOfLastSegmentStopsNoServingMember`, `TestMemberPausedInSegmentWithStrayMarkerServesAgain` and `TestEveryCollectedSegmentIsConfirmedAsRetired`.

What remains: as in 0.2, no member starts while the last segment has a marker. That is the expected failure in the first test. A member that was cut off while the log left the marked segment restores, where 0.2 kept serving. Its report makes the others write a checkpoint for it.
A second independent tester (a model) found that it does not serve if no other member does, because no checkpoint arrives. `TestMemberPausedBelowStrayMarkerServesAlone` is expected to fail, and does with two of its three seeds.
No fix was tried: GETs alone do not tell that marker from a true retirement, and ignoring a true one loses writes.
