# 1.18 On MinIO, a member that stalls inside a PUT stops the cluster for 30 s

Status: partly fixed

## Found by

An independent tester (a model) of truncation.

## How it showed

One member was paused, or cut off from the store, between the headers and the body of a claim. No member acknowledged a write or a default read for 30 s.

## Cause

MinIO locks the key of a create-only PUT before it reads the body. The others can neither claim nor read that position, and may not skip it, because the stalled PUT can still commit.

## Fix

A create-only PUT of up to 1 MiB now reaches the kernel in one write, so a pause cannot divide it if it fits the send buffer.
No sender can keep a partition from dividing a request, so a complete fix must send the body before the request that takes the lock.
Both ways to do that were tried on MinIO 2025-01-20, with 100 objects of 10 KB and 100 races of five writers, on a loaded machine:

| Request | Mean time | Races with one winner |
|---|---|---|
| Create-only PUT | 4.0 ms | 100 |
| CopyObject with `If-None-Match`, without the upload of its source | 6.2 ms | 0: it overwrites |
| Multipart upload, completed with `If-None-Match` | 14.5 ms | 100 |

The copy is unsafe. A multipart upload may be a complete fix, but was not built into the client: each claim would take three round trips instead of one,
and each lost race would leave an upload to abort.

## Cost

One copy of each such body.

## Test

`TestHeadersAndBodyOfCreateAreOneWrite` in `internal/objectstore`. `TestRealStoresAcceptClaimBesideStalledOne` in `tests/faults`, with the tag `clients`, is expected to fail.
