# 2.16 A request ID applies twice after a date jump and a restore

Status: partly fixed; no fix is possible for a backup file of release 0.2

## Found by

An independent tester (a model) who checked client histories.

## How it showed

A client whose clock was 5 minutes ahead wrote, and the store's date jumped and was corrected. A cluster restored from a later backup applied the retry again.

## Cause

The jump evicted the ID. The source refused it through its evicted spans, which the backup's floor ignored.

## Fix

The floor covers the spans. Where [the IDs ahead of the date](6.9-restore-refuses-request-ids.md) are carried, so are the spans. Backups of earlier releases lack the information: an independent tester (a model) showed the second apply with a file of 0.2. Such an ID looks like a new one, whatever its timestamp.

## Cost

Below feature version 4, the restore of such a backup file refuses UUIDv7s for up to 10 minutes.

## Test

`TestRestoreRefusesRequestIDThatADateJumpEvicted` in `internal/state/backup`. `TestRestoreFromRelease02RefusesRequestIDThatADateJumpEvicted` imitates the floor of 0.2, and is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- After the undo, the retry is refused again when the restore's date was ahead too; the build before it applies the retry. A backup file of 0.2 that is restored at the right date still lets it apply twice, as listed (one run each).
