# 6.13 `import --follow` compacts one revision too many

Status: fixed

## Found by

An independent tester (a model) of upgrades and migration.

## How it showed

A read or a watch at etcd's compacted revision failed after the import, and the next revision's events lacked `prev_kv`.

## Cause

The state was created at that revision without its events, so it had to be hidden.

## Fix

The state is created one revision earlier, with placeholders for the replaced versions, and the events are applied. The placeholders are compacted before any member serves. A snapshot without events of that revision still hides it.

## Cost

None.

## Test

`TestFollowOfIdleCompactedEtcdKeepsItsOldestRevision` in `tests/etcd`. It replaces a test that required the old behaviour.
