# 1.28 A member without peers fills an entry that was just deleted

Status: open; no fix is possible

## Found by

The project had recorded it, and an independent tester (a model) of the core reproduced it.

## How it showed

An entry was deleted directly after its acknowledgement. A second member acknowledged another put at the same revision.

## Cause

No witness of the entry exists yet, in the bucket or in the second member.

## Fix

None is possible: the bucket is exactly as before the write, as with the lagging replica of [1.9](1.9-two-winners.md). A second object for each entry would only have to be deleted too.

## Cost

None.

## Test

`TestFailoverToLaggingReplicaReusesNoPosition` in `internal/log` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds.
