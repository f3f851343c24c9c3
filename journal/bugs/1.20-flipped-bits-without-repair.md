# 1.20 Three flipped bits lead to no repair

Status: fixed

## Found by

An independent tester (a model) of the log.

## How it showed

After a flipped bit in an entry's version, a new member exited at each start. One in `owner.json` did the same to its member. One in Pebble's MANIFEST made every checkpoint fail.

## Cause

The first looked like a newer release, the second like another cluster, and the third like a transient error.

## Fix

- An entry is damaged if its checksum is right with a known version. A real newer entry fails that test.
- `owner.json` is replaced if `applied-entries`, whose checksums include the cluster ID, belongs to the cluster of the bucket. One without a version is malformed. An unknown version is still refused.
- A record error while a checkpoint copies the MANIFEST causes a restore.

## Cost

None.

## Test

`TestDamagedVersionOfEntryIsRepaired`, `TestDamagedOwnerRecordIsReplaced` and `TestDamagedManifestOfOpenDatabaseCausesRestore` in `internal/replica/recovery`.
