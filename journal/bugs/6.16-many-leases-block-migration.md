# 6.16 Many leases block `export` and the cut-over

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

With 40,000 leases and 50 ms to etcd, both failed with `context deadline exceeded`.

## Cause

One timeout of 30 s covered the reads of all TTLs, 64 at a time.

## Fix

Each call has its own timeout, and 1,024 run at once.

## Cost

None for members.

## Test

`TestExportReadsManyLeasesOfDistantEtcd` in `tests/etcd`.
