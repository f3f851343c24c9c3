# 1.90 Reads fail while both log stores refuse writes

Status: the first cause is fixed, and the second is open; caused by the fix of 10.25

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

The probe is now skipped only for unanswered checks, and not for unanswered writes.

The second cause stays. An entry that only the head has may also be an acknowledged one that the tail has lost, and taking its position for vacant gave stale reads ([10.25](../mirrored-log.md#the-read-barrier)).
Naming the head as the survivor would let reads continue, but would end the mirror for a fault of both stores.
If only the tail then accepted writes again, the cluster would stay down ([11.16](11.16-survivor-fails-before-return.md)), which is worse.

## Cost

None.

## Test

`TestReadsContinueWhileBothBucketsRefuseWrites` in `internal/log/logstore/mirror` shows the first cause. `TestReadOfUncopiedEntryEndsWhileBothBucketsRefuseWrites` is expected to fail.
