# 1.25 SeaweedFS commits a claim that was damaged in transit

Status: fixed

## Found by

An independent tester (a model) of the core.

## How it showed

A proxy flipped one bit in a claim. The write was acknowledged, and after a restart all members exited at the damaged entry.

## Cause

Only `x-amz-checksum-crc32` protected the body, and SeaweedFS 4.18 ignores that header.

## Fix

PUTs carry `Content-MD5` instead. SeaweedFS, MinIO, versitygw and the development store answer a mismatch with `BadDigest`, which is retried.

## Cost

MD5 of each body at both ends: 1.7 ms for each MB, as [measured earlier](../object-store-client.md).

## Test

`TestRealStoresRefuseBodyDamagedInTransit` in `tests/faults`, with the tag `clients`.
