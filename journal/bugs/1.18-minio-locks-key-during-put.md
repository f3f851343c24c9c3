# 1.18 On MinIO, a member that stalls inside a PUT stops the cluster for 30 s

Status: partly fixed; an attempt at the rest failed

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

The copy is unsafe.

## Failed attempt

The multipart upload was built into `Create`, for stores that answer with `Server: MinIO`. A lost race aborted its upload in the background.
It removed the stall: the longest wait was 103 ms in 60 partitions inside a claim, and 391 ms in 736 pauses. A stall inside the completion's body blocked nobody,
100 races against a plain PUT each had one winner, and the fault test on MinIO passed.

It was undone because it fills MinIO's disk under plain load. Every upload, won or lost, leaves directories in `.minio.sys/tmp/.trash`, which MinIO empties one at a time and throttled, from its fifth minute on.
Three members ran `tailrace bench probe`, with 200 writes a second and truncation, for ten minutes. Both versions ran at once, on a heavily loaded machine:

| | Create-only PUT | Multipart upload |
|---|---|---|
| Entries in the trash after 5, 8 and 10 minutes | 19,000; 11,000; 24,000 | 91,000; 125,000; 155,000 |
| Inodes below `.minio.sys` at the end | 25,000 | 349,000 |
| MinIO's CPU time | 375 s | 639 s |
| Write p50 | 18 ms | 30 ms |

With uploads, the trash grew by about 200 entries a second while MinIO was emptying it. An earlier run of seven minutes grew too. An idle machine was not measured.
A full disk stops the cluster until an operator acts, which is worse than a rare stall of 30 s.

Two cheaper forms were not built. Uploads only for large claims leave the bug for every claim above one TCP segment.
Uploads that are created in advance save a round trip, but no trash.

## Cost

One copy of each such body.

## Test

`TestHeadersAndBodyOfCreateAreOneWrite` in `internal/objectstore`. `TestRealStoresAcceptClaimBesideStalledOne` in `tests/faults`, with the tag `clients`, is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds.
