# 1.90 Reads wait for an entry that no member can copy

Status: open; it is the cost of the fix of 10.25

## Found by

The simulation: seeds 20000842023 and 20000842320, of 500 fresh ones with a mirrored log.

## How it showed

While all writes were refused, default reads timed out too, and an abandoned lease then outlasted its bound. In one bucket, reads continue.

## Cause

The refusals began between the two PUTs of a claim, so only the head had the entry. A read must copy it first, and no failover helps while both stores refuse writes.
The lease timers take the failed reads for an interruption. The checker's bound assumes that reads work.

## Fix

None. An entry that only the head has may also be an acknowledged one that the tail has lost. Taking its position for vacant gave stale reads ([10.25](../mirrored-log.md#the-read-barrier)).

## Cost

None.

## Test

`go run ./internal/testing/simulation/simulate -seeds 1 -first-seed 20000842320` fails.
