# 6.23 A restored lease reports too low a TTL

Status: ended in 0.4, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: fixed from feature version 4; no fix is possible for the rest

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

The first member started 16 s after a restore, and reported 0 for a lease that had its full 15 s.

## Cause

The report is a lower bound that counts from the date of the load.

## Fix

A later date needs proof that no member counted time before it. From feature version 4, a state that is created with leases has a pending
`LeaseActivation`. A member that finds it proposes a tick before it counts any time. That tick stores its position and date, and no reported TTL counts from earlier.

A cluster that is created at a lower version keeps the bug, because members of earlier releases may serve it, and count time without any entry.

## Cost

One record, and one log entry at the first start of such a cluster.

## Test

`TestRestoredLeaseReportsItsTTLAfterLateStart` in `tests/undo`, also after a restart and with an empty data directory.
`TestRestoredLeaseReportsItsTTLAtFeatureVersion3` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- After a restore from a file, a restore of a restored prefix, an import and an import with --follow, members that started 16 s later reported 29 of 30 s, and no lease ended before its reported TTL, also with a restart and a new member. At feature version 3 the report stays too low, as documented.
