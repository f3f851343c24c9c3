# 6.28 A late PUT of `rotate-keys` overwrites the next cluster's identity

Status: partly fixed; fixed on every store that enforces If-Match

## Found by

A developer (a model), while fixing 6.1.

## How it showed

In a test, the prefix is emptied and initialised again while the PUT of a rotation is in flight. `cluster.json` then names the old cluster.

## Cause

The rotation checks the cluster ID before each attempt, but its PUT is unconditional.

## Fix

The PUT carries If-Match with the ETag of the identity that was checked. The development store now implements that header.
If a store refuses the PUT although the object is unchanged, a plain PUT follows, because the answer to a leak must not depend on an optional feature.

The bug remains on a store that refuses or ignores the header. There, any PUT that replaces `cluster.json` replaces whatever it holds. A new key for the CA would avoid that
from feature version 4, since earlier releases read only `cluster.json`. It was not built, because no tested store needs it.

## Cost

A GET and a PUT more for each rotation on a store that refuses the header.

## Test

`internal/cluster/rotation_delay_test.go`, with the expected failure `TestDelayedRotationWithoutIfMatchKeepsIdentityOfNextCluster`.
It has also passed with `-rotation-store` set to `minio`, `seaweedfs` and `versitygw`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Rotations succeed on the development store, MinIO and SeaweedFS. The late PUT was not run.
