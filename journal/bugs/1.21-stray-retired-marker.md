# 1.21 One stray `retired/` marker stops the cluster

Status: partly fixed; an attempt at the rest failed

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

A third independent tester (a model) copied a running cluster and took `retired/` last. The true markers ended below the copy's last segment, so a member deleted them, and served 280 of 350 keys; 0.2 waited.
That part of the fix is undone: all markers are kept if one between the newest checkpoint and the last entry names segment 0 or follows another marker.
Tests: `TestMarkersFromFirstSegmentOnAreKept` and `TestMarkersThatContinueTruncationAreKept`. `TestEmptyMemberStartsAloneBelowStrayMarkers` had required the deletion of such markers, and now uses isolated ones.

The same tester showed that a sweep that met a stray marker before the survey did deleted the log of the recovery window. A sweep now ends at the start of the window.
After the window is lengthened, garbage in retired segments inside it therefore stays longer. Test: `TestSweepKeepsWindowBelowStrayMarker`.

## What remains

A stray marker between the newest checkpoint and the last entry is kept if it names segment 0 or has a neighbour, and no member starts until a serving one writes a checkpoint. A copy of a running cluster that took `retired/` last
has the same objects, and there the markers are the only evidence of lost writes. `TestMemberStartsBelowConsecutiveStrayMarkers` is expected to fail.

A stray marker that a checkpoint passes before a survey meets it is kept too, because a true marker with a gap below it looks the same, and its DELETEs may be in flight.
The tools then refuse the states below it until it is deleted. The last assertion of `TestSweepKeepsWindowBelowStrayMarker` is expected to fail.

No fix is possible for the first case. In an attempt at the second, replay tested only the marker of each segment that it read. With a stray marker on segment 2, it reached a state in segment 0, and still refused those in segments 2 and 3.
With the same single marker and a late PUT in segment 0, as in a copy that lacks the lower markers, it applied that PUT without an error. A wrong state is worse than a refusal, so it was not kept.
Checking the replayed state against the next checkpoint was not tried.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes. True markers of a copy were deleted, and a stray marker made the sweep delete the recovery window. At 4fdfa56 neither is deleted, but a restore still refuses states below a stray marker that a checkpoint has passed.
- The original case of true markers passes. A stray marker that a checkpoint has passed keeps the log but still refuses the restore, as recorded.
