# 9.14 A full disk deletes a database that may be the only copy

Status: partly fixed; a permanent record of checksums was not tried

## Found by

The project had recorded it, and an independent tester (a model) of recovery reproduced it on real processes.

## How it showed

A full disk deleted `diverged/`. A disk that is short of space deletes `unconfirmed/`.

## Cause

Both counted as space to free. The search for the same mistake found three more deletions of a diverged database: by a restore without room for two databases, by the next mismatch, and by a restart between the restore and the first read barrier.

## Fix

A member never deletes a diverged database. A marker file inside it survives a restart, unless the disk was too full even for that. An earlier one moves to `diverged/earlier/`.
A restore without room fails, names the directory, and is repeated until the operator makes room.

`unconfirmed/` is still deleted. Take a member that applied position p and stopped, and a log that is then truncated above p. In one run the bucket kept the member's entries. In the other it was rolled back, and
other members wrote those positions again. The entries that differ are deleted, and a checkpoint has only the hash and the checksum at its own position, which the member cannot compute without them.
On a disk with room for one database, the first run is an ordinary pause, so the member must delete its database and serve. It therefore does so in the second.
Only a permanent record of every entry's checksum would tell the runs apart, and the bucket's format has none.

## Cost

After a hash mismatch, or with a database that the log contradicts, a member without room for two databases stays down until an operator acts. Each further mismatch takes the space of another database.

## Test

In `internal/replica/recovery`: `TestFullDiskKeepsDivergedDatabase`, `TestRestoreWithoutRoomKeepsMismatchedDatabase`, `TestLaterMismatchKeepsDivergedDatabase` and `TestRestartAfterRestoreKeepsDivergedDatabase`.
The expected failure is `TestRestoreWithoutRoomKeepsLastCopyAfterRollback`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On a tmpfs that was full at the start and again later, a fork's database was kept in diverged/ in two runs. The check at the start found it; a hash mismatch between running members was not run.
