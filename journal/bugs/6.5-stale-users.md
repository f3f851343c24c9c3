# 6.5 Imports and `restore --revision` copy stale users

Status: fixed

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

A deleted root user could log in after a live import from an etcd with a partitioned member. `restore --revision N` lacked the auth changes after the write of N, so the copy was open to all.

## Cause

Auth changes create no revision. The imports compared only revisions, and any member served the snapshot. The replay stopped at the command that created N.

## Fix

A snapshot comes from a member that has just answered a linearizable read, and its auth revision is compared with etcd's at the end. `import --endpoints` also compares the leases.
`restore --revision` takes the users, roles and settings from a second replay, which continues through the next revision. One replay would need to undo that command, whose effect only its apply shows.

## Cost

`restore --revision` downloads and replays twice. None for members.

## Test

`TestImportsRefuseSnapshotWithStaleUsers` in `tests/etcd`, `TestRestoreToRevisionHasAuthChangesUpToTheNext` in `tests/undo`.

## Independent check

An independent tester (a model) of the fix could not restore the last revision before a raise at its own feature version, because the second replay included the raise.
The settings of that replay now count only if its feature version is the same. Test: `TestRestoreToRevisionBeforeRaiseAcceptsItsFeatureVersionAndDefaultsToTheNewest`.
