# 9.14 A full disk deletes a database that may be the only copy

Status: fixed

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

Until release 0.3, a database that no marker contradicted went to `unconfirmed/`, which a short disk deleted. That lost the last copy whenever one side had no checksum:

- The marker is damaged or unreadable, or a collector crashed between the markers of one step.
- The collector could not read the entry's trailer.
- The data directory is of release 0.1, or a power loss took the end of `applied-entries`.

The burden of proof is now reversed. A database behind the truncation is deleted only if the checksum at exactly its position matches the marker, or the entry that is still in the log.
Such a database is no longer kept at all. Every other one is kept until an operator removes it, so the code that freed `unconfirmed/` is gone. An empty marker is no longer a special case.
The comparison is repeated at each attempt, so a marker that becomes readable ends the wait. A damaged database is compared at the last applied position.
A restore records the checksum from the manifest. Without that, a download that truncation overtook would have needed an operator.

An earlier attempt at this rule was undone, because a member on a small disk then waits behind damaged markers without any rollback. That wait is now accepted: a deleted last copy cannot be recovered.

Two kinds of database are still deleted without a checksum: a damaged one without `applied-entries`, whose position is unknown, and one whose position is not truncated, after the checks of the log at the start.

## Independent check

An independent tester (a model) of the fix found two gaps on real processes, and suspected a regression. All three are fixed, and each of the two cases passed 3 of 3 runs afterwards.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Half a second of status 503 left markers without checksums, and a short disk deleted the only copy | The three reads of a trailer had no backoff, and an outage counted as an unreadable entry | The collector waits for the end of an outage. It gives up after ten failures of any kind, each followed by a successful read of `cluster.json`. | `TestOutageLeavesNoMarkerWithoutChecksums`, `TestConcurrentTombstoneDelaysNoCollection` |
| A killed member did not report a rollback of its last writes | The comparison ended at the database's flushed position | It also compares the last retired position in `applied-entries` | `TestMemberReportsRollbackOfUnflushedWrites` |
| In a simulation, a marker whose GET got status 403 or hung stalled the sweep | The collector reads a marker before it writes it again, and only status 500 ended that read | The same limit as for a trailer. A denied PUT still stalls it ([1.43](1.43-denied-marker.md)) | `TestUnreadableEntryAndMarkerBlockNoCollection` |

## Cost

After a hash mismatch, or with a database that the log contradicts, a member without room for two databases stays down until an operator acts. Each further mismatch takes the space of another database.
The same holds without any rollback for a member that returns behind a marker without its checksum. It continues without a restart once `state/` is moved or deleted. `diverged/` and `unconfirmed/` stay until an operator deletes them, even an `unconfirmed/` of release 0.3.
An independent tester (a model) of the fix showed that this cost reaches disks with room for two databases but not for the reserve (100 MiB on 250 MiB): the member fails `/readyz`, and the disk alarm follows if no other member serves.
The fix was kept, because a deleted last copy cannot be recovered and this state can. The upgrade steps say how to avoid it.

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
For other missing checksums: `TestRestoreWithoutRoomKeepsLastCopy{BehindDamagedMarkers,WithoutAppliedEntries,ThatIsDamaged}`, `TestRestoredDatabaseIsConfirmedAfterTruncation`, `TestFullDiskWaitsForOperatorToRemoveUnconfirmedDatabase`, and on real processes `TestShortDiskKeepsUnconfirmedDatabase`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On a tmpfs that was full at the start and again later, a fork's database was kept in diverged/ in two runs. The check at the start found it; a hash mismatch between running members was not run.
- Members of 0.1.2 and 0.2 worked beside the new markers, and neither nine unreadable entries on MinIO nor a limit of 1,024 descriptors stalled a truncation. Half a second of status 503 left markers without checksums, so that a short disk deleted the only copy, and a killed member did not report a rollback of its last writes.
- Outages of 0.5 s and 15 s left the markers complete, a killed member reported a rollback and none without one, and the new tests fail without the fix. On MinIO a marker that gets status 403 still stalls the sweep and the truncation, as in release 0.2, because its PUT is denied too.
- An upgrade without any rollback can now keep a member out of service, if it returns behind a truncation by 0.2. With room for two databases, but not for the reserve too, it failed `/readyz` until `diverged/` was deleted (3 of 3), and the upgrade of the other member then raised the disk alarm and compacted the history (2 of 2); the previous build did neither. A prompt restart as 0.3 was not affected.
