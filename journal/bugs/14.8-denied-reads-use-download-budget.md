# 14.8 Denied requests use up the budget of ranged GETs

## Found by

An independent check by a model, on unchanged programs.

## How it showed

A user without a role sent 1,000 range reads to a downloading member. They caused 10,267 ranged GETs, and 54 of 200 reads of root were refused (`boundaries/denied-reads-exhaust-download-budget`).

## Cause

The prefetch during the barrier checked only that the caller was authenticated. The prefetch for apply checked nothing, so a denied transaction had the same effect on every downloading member.

## Fix

Each prefetch checks the permission for its keys first. The case then sent 275 ranged GETs, and refused no read of root.

## Test

`TestDeniedRequestsFetchNothing` in `internal/replica/recovery`.
