# 1.90 Reads fail while both log stores refuse writes

Status: open; caused by the fix of 10.25

## Found by

The simulation: seeds 20000842023 and 20000842320, of 500 fresh ones with a mirrored log, and then 4 of another 660.

## How it showed

While all writes were refused, default reads timed out too, and an abandoned lease then outlasted its bound. In one bucket, reads continue.

## Cause

A vacancy needs the head's 404, and no failover helps while both stores refuse writes. That stops reads in two ways:

- `chain.readEntry` sends no probe to a head that `isUnreachable`, which includes one that only refuses writes. The four later seeds have only this cause, which the first diagnosis missed.
- If the refusals begin between the two PUTs of a claim, only the head has the entry, and a read must copy it first.

The lease timers take the failed reads for an interruption. The checker's bound assumes that reads work.

## Fix

None. The first cause needs only that the probe is skipped for unanswered checks, and not for unanswered writes.
The second is inherent: an entry that only the head has may also be an acknowledged one that the tail has lost. Taking its position for vacant gave stale reads ([10.25](../mirrored-log.md#the-read-barrier)).

This change of `chain.readEntry` addresses the first. It has not been run.

```diff
-if headErr = errHeadUnreachable; !c.getHead().isUnreachable() {
+if headErr = errHeadUnreachable; !c.getHead().isUnreachableFor(maxFailureTimeout) {
```

## Cost

None.

## Test

`go run ./internal/testing/simulation/simulate -seeds 1 -first-seed 20000842320` fails.
