# 1.21 One stray `retired/` marker stops the cluster

Status: fixed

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
