# 22.1 A branch that never runs makes a downloading member fail most calls

## Found by

An independent check by a model of the first fix of [11.14](11.14-unfetchable-value-stops-writes.md), before its release.

## How it showed

Ten transactions a second had a range of 500 values in the branch that did not run. On a wiped member, 80-94% of them failed, and as many reads and puts of other clients.

## Cause

The fetch before a proposal listed both branches, and its queue held 65,536 requests ahead of all reads.

## Fix

Only single keys are fetched at that priority, in a queue of half the size of that for reads. Ranges are fetched by executing the command on a view, at the priority of reads. The other branch costs one fetch, which shows that the store delivers. The prefetch for apply again skips a branch that is ruled out. No call failed in the same run.

## Test

`TestOtherBranchCostsOneFetchAndFailsTheWriteOnlyInAnOutage` in `internal/replica/recovery`.
