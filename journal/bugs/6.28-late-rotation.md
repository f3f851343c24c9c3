# 6.28 A late PUT of `rotate-keys` overwrites the next cluster's identity

Status: fixed

## Found by

A developer (a model), while fixing 6.1.

## How it showed

In a test, the prefix is emptied and initialised again while the PUT of a rotation is in flight. `cluster.json` then names the old cluster.

## Cause

The rotation checks the cluster ID before each attempt, but its PUT is unconditional.

## Fix

The PUT carries If-Match with the ETag of the identity that was checked. The development store now implements that header.

The first fix kept a fallback: if a store refused the PUT although the object was unchanged, a plain PUT followed, so that the answer to a leak would not depend on an optional feature.
That left the bug on those stores. The fallback now needs `--allow-unconditional-put`, and the refusal names that flag.

Removing the fallback was not enough. A store or gateway that ignores the header answers 200, and the PUT is as unconditional as before.
So a rotation first sends a PUT of a scratch object with another object's ETag, and continues only after a 412.

| Option | Why not |
|---|---|
| Test the condition on `cluster.json` itself | On a store that ignores it, the test is the harmful PUT |
| Test it once, in `init` | Existing clusters have no result, and a gateway can be added later |
| A new create-only key for each CA | It needs no If-Match, but a stored format and a feature version. No tested store lacks If-Match. |

A member of release 0.3 that receives the call still falls back. The test can miss a store that enforces the header for only some requests.

The contract suite then showed that MinIO 2025-01-20 ignores If-Match if the key is vacant. A late PUT overwrites no cluster there, but can put the old identity back into an emptied prefix.
The rotation does not refuse MinIO for that.

## Cost

Three PUTs, a GET and a DELETE more for each rotation.

## Test

`TestDelayedRotationWithoutIfMatchKeepsIdentityOfNextCluster` in `internal/cluster` was the expected failure. It now covers a dropped header and the statuses 400, 403, 412 and 501,
and expects the refusal instead of the error about another cluster, because no PUT of the identity is in flight any more. It also passes with `-rotation-store` set to `minio`, `seaweedfs` and `versitygw`.
`TestRotateKeysNeedsFlagOnStoreThatIgnoresIfMatch` in `tests/operations` runs the command.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Rotations succeed on the development store, MinIO and SeaweedFS. The late PUT was not run.
