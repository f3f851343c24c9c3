# 6.1 A leftover import or restore destroys the next cluster of its prefix

Status: partly fixed; no fix is possible for the rest on a store with only create-only PUTs

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

An import or restore hung. The operator emptied the prefix, as the error advised, and created a cluster there. The first process then resumed: `import --follow`
deleted every object, and `restore` overwrote the checkpoint and `cluster.json`. The clean-up also deleted a nested cluster, a late DELETE damaged the next import,
and 100 objects of `check-store` hid an occupied prefix from `init`.

## Cause

A loader never checked that the prefix was still its own. It used plain PUTs, deleted whatever it listed, and all clusters share the names of their first objects.

## Fix

- The reservation is its own object, `reservation.json`, so activation is a create-only PUT of `cluster.json`, and no loader deletes that.
- Every PUT is create-only. Each attempt of a mutation first checks the reservation, below the retry layer. `rotate-keys` also reads the identity in each attempt.
- The clean-up deletes only keys that the process created. From feature version 4, the chunks of every import and restore have the cluster ID in their keys.
  After a DELETE of another key with an unknown outcome, the prefix stays reserved.
- The check for an empty prefix reads all pages, and refuses a directory of another cluster, such as its `retired/`.

A check before each request was rejected as the only measure: a pause after the check would still overwrite `cluster.json`. If-Match would be a new demand on stores.

Members find retirement markers by listing, so the key of `retired/0` cannot name its cluster. From feature version 4, `seeded` in `cluster.json` replaces that marker.
At every version, an import that has begun to publish its manifest deletes nothing.

Below version 4, one request remains harmful if it is in flight for as long as the operator needs to empty the prefix and create a cluster:
that marker retires the first segment of a cluster from `init`, and a DELETE damages a next seed that is also below version 4.

## Cost

Two GETs for each mutation of a loader, and none for members. New formats: `reservation.json` 1 and manifest 2. A member of an earlier release exits at a reserved prefix instead of waiting.

## Test

`internal/ops/migrate/reserved_test.go` (with an expected failure at version 3 in `TestDelayedMarkerOfLoadDoesNotRetireInitializedCluster`), `reserved_chunks_test.go`, `reserved_cleanup_test.go`, `internal/cluster/nesting_test.go`, `tests/etcd/follow_cleanup_test.go`.

## Independent check

An independent tester (a model) of the fix delivered a killed restore's PUT of `cluster.json` during the next import. At feature version 3, a waiting member served an empty cluster.
Loaders now set `seeded` at every feature version, so a member of this release serves nothing without the seed. Test: `TestDelayedActivationCreatesNoEmptyCluster`.

Open: a create-only PUT succeeds while its key is vacant, so a late `cluster.json` or manifest fails the next load, and a late manifest fails `verify` of a cluster from `init`.
Members of release 0.2 ignore `seeded`. Refusing an identity beside another cluster's reservation was rejected: a late PUT of `reservation.json` would then keep a live cluster's members from starting.
The manual no longer offers the reuse of the prefix as safe. The expected failure is `TestDelayedActivationDoesNotFailNextLoad`.

## What remains

- **A late `cluster.json`, manifest or `retired/0`.** A member knows only the prefix, so some object with a fixed key must start it; 0.2 also fixes the other two keys.
  No condition of a PUT can refer to another object, so the store cannot tell a key that is vacant in the loader's prefix from one that is vacant in the next cluster's.
  The next loader cannot remove the object either: its own DELETE or plain PUT could be the late request, and would hit a live cluster. So it fails.
- **A late request for a chunk, between two loads below feature version 4.** 0.2 derives the key from the file's name, so both loads share it.
  Never deleting would end the DELETE's case, but 0.2 documents that an interrupted `import --follow` deletes its objects, so that it can be repeated.

On a store that enforces If-Match, an activation in two steps would make a late `cluster.json` harmless. It was not built: it needs a test of the store for each load,
because where the header is ignored, the late request would overwrite a live cluster's identity. It would not cover the marker.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The seven original cases pass.
