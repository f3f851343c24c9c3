# 8.5 /readyz blamed a healthy store for a stalled apply

Status: fixed

## Found by

A model that reviewed the history of the tests.

## How it showed

A member with a frozen disk returned to service when the others were gone, but `/readyz` failed with `the object store is unreachable`.

## Cause

A log with a full backlog stops reading the store, so without peers nothing confirmed it.

## Fix

While apply lags, the lag monitor's reads of the member records count as confirmations. `/health` names the lag when its barrier times out.

## Cost

Not measured.

## Test

`TestLaggingMemberReturnsWhenTheOthersAreGone` in `tests/overload`, which requires readiness again.

## Independent check

An independent tester (a model) of the fix got the same 503 after one put through the frozen member, because the full backlog stalled that write. A lagging member now checks for failing PUTs instead of a write stall. `TestLaggingMemberWithStalledWritesRenewsLeases` in `tests/overload` requires readiness in that state.
