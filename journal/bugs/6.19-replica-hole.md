# 6.19 `restore --from` ends at a hole that no object proves to be a gap

Status: open

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

A replica had entry N but lacked N-1, both acknowledged. The restore stopped at N-2 with status 0.

## Cause

Entry N was claimed before N-1 committed. A crash leaves the same objects without any loss.

## Fix

The bucket cannot tell the two apart, and a refusal would also block restores after an ordinary crash. The replay now names the hole in a warning.

## Cost

None.

## Test

The expected failure `TestReplicaWithoutUnprovenEntryIsRefused` in `internal/ops/replay`.
