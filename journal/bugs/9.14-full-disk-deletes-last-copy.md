# 9.14 A full disk deletes a database that may be the only copy

Status: fixed for markers with checksums and for empty ones, as after a truncation by release 0.2 or earlier. Open if a marker that is not empty gives no checksum to compare: an attempt stopped ordinary members and was undone

## Found by

The project had recorded it, and an independent tester (a model) of recovery reproduced it on real processes.

## How it showed

A full disk deleted `diverged/`. A disk that is short of space deletes `unconfirmed/`.

## Cause

Both counted as space to free. The search for the same mistake found three more deletions of a diverged database: by a restore without room for two databases, by the next mismatch, and by a restart between the restore and the first read barrier.

## Fix

A member never deletes a diverged database. A marker file inside it survives a restart, unless the disk was too full even for that. An earlier one moves to `diverged/earlier/`.
A restore without room fails, names the directory, and is repeated until the operator makes room.

A restore without room also deleted `unconfirmed/` before it had read the checkpoint, which could then prove damaged. It now verifies the checkpoint and the log above it first.
A disk that filled after the download lost `replaced/` together with `unconfirmed/`. They now go one at a time, the oldest first.

A truncation deleted the entries that tell a rollback from an ordinary pause, after which a member with room for one database must delete its own and serve.
A retirement marker, which is permanent, now holds the checksum of each entry of its segment. A member behind the truncation compares the last one up to its position with `applied-entries`.
If they differ, it logs an error and its database counts as diverged. The collector's own `applied-entries` were not enough, because they cover 45 minutes of the reference load and the recovery window is a day.
It therefore reads the trailers of the entries that it does not remember.

Two cheaper kinds of evidence were rejected without a trial: the member's record lags by up to 30 s and is deleted when the member stays silent, and a checkpoint forgets a batch when it expires.

If the marker of the database's position is empty, the member logs a warning and keeps the database as a diverged one, unless the applied entry is still in the log.
Release 0.2 and earlier write such markers. So does a sweep of a segment whose marker is missing or unreadable. The error of a restore without room names the free space that it needs.

The database still counts as unconfirmed, and a disk that is short of space deletes it, if the marker is not empty and one side has no checksum of a lost entry in the segment of its position:

- A collector crashed between the markers of one step, which takes a segment size of at most 500, or the marker is damaged or unreadable.
- Ten GETs in a row of each such trailer failed while `cluster.json` could be read. Waiting would let unreadable entries block the truncation.
- The data directory is of release 0.1, or a power loss took the end of `applied-entries`.

Without the checksums the two runs are the same to the member, so no fix can detect the rollback.

A failed attempt kept the database unless a checksum confirmed it, which covers all of these cases. Without any rollback, a member on a small disk then never served behind damaged markers:
`TestRestoreWithoutRoomSucceedsAfterOrdinaryTruncation` failed with 3 of 3 seeds. It was undone, because a disk for one database is the documented size, and these faults come without an operator.
Empty markers have the same cost, but nearly always during an upgrade.

## Independent check

An independent tester (a model) of the fix found two gaps on real processes, and suspected a regression. All three are fixed, and each of the two cases passed 3 of 3 runs afterwards.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Half a second of status 503 left markers without checksums, and a short disk deleted the only copy | The three reads of a trailer had no backoff, and an outage counted as an unreadable entry | The collector waits for the end of an outage. It gives up after ten failures of any kind, each followed by a successful read of `cluster.json`. | `TestOutageLeavesNoMarkerWithoutChecksums`, `TestConcurrentTombstoneDelaysNoCollection` |
| A killed member did not report a rollback of its last writes | The comparison ended at the database's flushed position | It also compares the last retired position in `applied-entries` | `TestMemberReportsRollbackOfUnflushedWrites` |
| In a simulation, a marker whose GET got status 403 or hung stalled the sweep | The collector reads a marker before it writes it again, and only status 500 ended that read | The same limit as for a trailer. A denied PUT still stalls it ([1.43](1.43-denied-marker.md)) | `TestUnreadableEntryAndMarkerBlockNoCollection` |

## Cost

After a hash mismatch, or with a database that the log contradicts, a member without room for two databases stays down until an operator acts. Each further mismatch takes the space of another database.
The same holds without any rollback for a member that returns behind an empty marker. It continues without a restart once `state/` is moved or deleted. `diverged/` stays until an operator deletes it.
An independent tester (a model) of the fix showed that this cost reaches disks with room for two databases but not for the reserve (100 MiB on 250 MiB): the member fails `/readyz`, and the disk alarm follows if no other member serves.
The fix was kept, because a deleted last copy cannot be recovered and this state can. The upgrade steps say how to avoid it.
A restore without room reads the checkpoint once more if `unconfirmed/` exists.

Markers have a new format, whose content earlier releases do not read. `retired/` grows by 4 bytes for each entry, which is 6 GB a year at 49 entries a second.
A truncation takes one more LIST for each step. If the collector does not remember the entries, it takes another, and a GET of 4 bytes for each entry: by arithmetic, $51 a month at that rate.
In a simulation with 80 ms for each request and 1% of them lost, it then removed 250 entries a second instead of 482. The log grows by at most 125.
Those GETs take up to 128 of the 256 file descriptors that a member reserves for the store, listeners and outgoing links.
An unreadable trailer or marker delays a step of the collector by about 9 s, or by up to two minutes if its GETs hang (by arithmetic). Each failed read of a trailer takes up to two more GETs.
A killed member's database counts as diverged even if the kill took the lost writes from it.
A trailer that was damaged in the bucket makes a right database at exactly that position count as diverged.

## Test

In `internal/replica/recovery`: `TestFullDiskKeepsDivergedDatabase`, `TestRestoreWithoutRoomKeepsMismatchedDatabase`, `TestLaterMismatchKeepsDivergedDatabase` and `TestRestartAfterRestoreKeepsDivergedDatabase`.
For the order of deletions: `TestDamagedCheckpointDeletesNoUnconfirmedDatabase` and `TestFullDiskAfterDownloadKeepsReplacedDatabase`.
For the markers: `TestRestoreWithoutRoomKeepsLastCopyAfterRollback`, `TestRestoreWithoutRoomSucceedsAfterOrdinaryTruncation`, and on real processes `TestSmallDiskKeepsLastCopyAfterRollback` in `tests/resources`.
For empty markers: `TestRestoreWithoutRoomKeepsLastCopyBehindEmptyMarkers`, `TestRestoreBehindEmptyMarkersContinuesAfterStateIsDeleted`, and on real processes `TestSmallDiskKeepsLastCopyBehindEmptyMarkers`.
The expected failure is `TestRestoreWithoutRoomKeepsLastCopyBehindDamagedMarkers`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On a tmpfs that was full at the start and again later, a fork's database was kept in diverged/ in two runs. The check at the start found it; a hash mismatch between running members was not run.
- Members of 0.1.2 and 0.2 worked beside the new markers, and neither nine unreadable entries on MinIO nor a limit of 1,024 descriptors stalled a truncation. Half a second of status 503 left markers without checksums, so that a short disk deleted the only copy, and a killed member did not report a rollback of its last writes.
- Outages of 0.5 s and 15 s left the markers complete, a killed member reported a rollback and none without one, and the new tests fail without the fix. On MinIO a marker that gets status 403 still stalls the sweep and the truncation, as in release 0.2, because its PUT is denied too.
- An upgrade without any rollback can now keep a member out of service, if it returns behind a truncation by 0.2. With room for two databases, but not for the reserve too, it failed `/readyz` until `diverged/` was deleted (3 of 3), and the upgrade of the other member then raised the disk alarm and compacted the history (2 of 2); the previous build did neither. A prompt restart as 0.3 was not affected.
