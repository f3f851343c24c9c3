# 11.13 A member that lacks CPU time exceeds its memory with garbage

## Found by

A test of this project, in the full test run before release 0.4.

## How it showed

At a load average of 150-500, the member of `TestStalledWatchersResumeAcrossLargeDeletion` was killed in its cgroup of 512 MiB. Six runs with 32 threads, three at a time on one core, peaked at 386-489 MiB, where an idle machine gives 193-238.

## Cause

The memory limit of the Go runtime is soft. While a collection lacks CPU time, reads of history went on allocating values that were garbage at once. No pool counts garbage.

## Fix

Reads of values and large input call `budget.PaceAllocation`, which looks at the heap about once for each MiB. Above the budget, the caller waits for a collection. The same six runs then peaked at 319-414 MiB.

**Wrong guess:** a ceiling at the budget, or at twice the present heap limit, left the peaks at 442-466 MiB. A late collection counts all that was allocated during it as live, which raised that limit. The ceiling now follows the least live heap of 5 s.

## Test

`TestReadsOfLargeValuesWaitForCollections` in `internal/state/mvcc`, and `TestAllocationWaitsForCollectionOnlyAboveTheCeiling` in `internal/base/budget`.
