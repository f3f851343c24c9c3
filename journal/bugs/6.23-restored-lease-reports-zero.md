# 6.23 A restored lease reports too low a TTL

Status: open

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

The first member started 16 s after a restore, and reported 0 for a lease that had its full 15 s.

## Cause

The report is a lower bound that counts from the date of the load.

## Fix

Not attempted. A later date needs proof that no member served before it, or the report could be too high. The log does not record the first start,
and the bound from the lease clock is loose, and reports 0 for short leases. The lease itself keeps its full TTL, and a renewal corrects the report.

## Cost

None.

## Test

The expected failure `TestRestoredLeaseReportsItsTTLAfterLateStart` in `tests/undo`.
