# 6.38 An export hung if etcd allowed 64 streams or fewer

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

With 4,000 leases and etcd's `--max-concurrent-streams=64`, `export` printed nothing and did not exit. Release 0.2 succeeded.

## Cause

A regression of the fix of [6.30](6.30-export-through-follower.md): its 64 permanent keep-alive streams left none for the grants.

## Fix

Each pass of renewals opens a stream and closes it, so streams and calls take turns under any limit.

## Cost

Up to ten new streams a second for each of the 64 renewers.

## Test

`TestLeasesAreGrantedAndRenewedUnderLowStreamLimit` in `internal/ops/migrate`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On real processes, 4,000 leases of 5 s export under limits of 64 and 16 streams. Under a limit of 2 the export exits with `requested lease not found`, as release 0.2 does, and does not hang.
