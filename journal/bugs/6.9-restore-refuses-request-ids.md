# 6.9 A restored or imported cluster refuses new request IDs

Status: fixed, except that IDs dated before the restore stay refused by design

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

After one write by a client whose clock was 9 minutes ahead, a restored cluster refused all request IDs, proxy writes and locks for 9 minutes. After an import, so did a clock that was behind.

## Cause

Responses are not transferred, so one floor above every applied ID kept retries from applying twice.

## Fix

An import sets no floor, because etcd has no request IDs. A restore carries the IDs that are ahead of the date, without their responses and up to 1 MiB, and keeps the floor for all others.

A backup below feature version 4 has those IDs in a skippable zstd frame. Releases 0.1.2 and 0.2 ignore it, and have restored such files. A file that they wrote lacks the IDs; `restore` prints when its floor ends.

The floor still refuses a clock that is behind, for as long as its lag. Its ID is dated before the restore, like that of a request that the source applied after the backup.
The backup and the request are the same in both runs, whatever IDs the backup carries, so accepting one would apply the other a second time.

## Cost

Backup format 2, from feature version 4 and only with such IDs.

## Test

`internal/state/backup/requests_test.go`, with the expected failure `TestRestoreAcceptsRequestIDOfClockThatIsBehind`.

An independent tester (a model) of the API found another trigger, also in 0.2: a backup from while the store's date was an hour ahead. Only the first 14 s of the refusals were observed.
The restored floor is then up to 10 minutes ahead, and it is what refuses the new IDs. So every fix needs a lower floor than the present one, which the project rules out: a floor that is too low lets a retry apply twice, and a refusal of 10 minutes is the safer failure.

One design was rejected for that reason, and not built. Each backup would also carry the newest IDs below its date, and the spans of the evicted ones, so that the floor could be the time of the restore.
Only its test was run, on unchanged code. New IDs were refused after a lead of 5 minutes and of an hour, at feature versions 2 to 4, and no retry applied twice.
The case of version 4 remains as the expected failure `TestRestoreAcceptsNewRequestIDAfterBackupWithDateAhead`.

## Final fix

A backup's floor no longer comes from its date, so `TestRestoreAcceptsNewRequestIDAfterBackupWithDateAhead` passes.
From feature version 5, the restore's own floor lasts 10 minutes on the age clock, so `TestRestoreWithDateAheadRefusesNewIDsForOneWindow` passes too.
A client whose clock is behind still waits for its lag, for the reason above (`TestRestoreAcceptsRequestIDOfClockThatIsBehindAfterItsLag`).
The sections above describe the code before it. [A date only refuses](../age-clock.md) has the design and its cost.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The three original cases pass. A backup at feature version 2 with a future ID restores with this release, 0.2 and 0.1.2; after this release's restore, the retry is refused and a new ID works.
