# 9.3 A fork's whole log, copied into the prefix, is served as history

Status: open; no fix is possible

## Found by

The project had recorded it, and an independent tester (a model) of recovery reproduced it on real processes.

## How it showed

The log of a copy of the prefix was written over the original's. `verify` exited with 0, and a wiped member served the fork's history. The member that had applied the original entries stopped.

## Cause

A copy has the cluster ID and all keys of the original, and its log is a valid continuation of their common part.

## Fix

None. In one run, members write history A into the prefix, and a fork's history B replaces it. In another, members write B into the prefix themselves. Both leave the same log, and an empty member must serve the second.
Only a witness of A tells them apart: a data directory, a checkpoint, or a later entry. Members check those three. Member records lag, and the copy can replace them too.

The bucket's address inside each entry would not help: a fork can have the same bucket name and prefix in another store, and one bucket may have several endpoints.

## Cost

None.

## Test

The expected failure `TestWholeLogOfForkIsNotServed` in `tests/recovery`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds.
