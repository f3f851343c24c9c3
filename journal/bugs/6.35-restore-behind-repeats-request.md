# 6.35 After a restore at a date that is behind, a retry applies twice

Status: fixed

## Found by

A developer (a model), while working on [6.9](6.9-restore-refuses-request-ids.md).

## How it showed

In a test of the state machine, a backup was restored at a date that was 15 minutes behind. Once the date was right, the retry of a put that the backup included applied again.
It was not run on real processes. `restore` takes the later of its host's clock and the store's date, so both must be over 10 minutes before the date of the backup.

## Cause

`loadRequestFloor` limits the floor of request IDs to 10 minutes after the restore, because a higher one usually comes from a date that was ahead at the backup.

## Fix

None.

## Failed attempt

Without that limit, the retry was refused. But after a backup at a date that was an hour ahead, new IDs were still refused 55 minutes after the restore. A date that was years ahead would stop
every write of the proxy and the Go client for years, and takes one wrong clock instead of two. The change was undone. A backup that lists the applied IDs could serve both cases; that was not built.

## Cost

None.

## Test

`TestRestoreWithDateBehindRepeatsNoRequest` in `internal/state/backup` is expected to fail.

## Final fix

A backup has spans for the IDs that it omits, and the restore keeps them whatever its date. `TestRestoreWithDateBehindRepeatsNoRequest` passes at feature versions 4 and 5.
A file of an earlier release has only a floor. If that is far ahead, the 20 minutes below it become a span, which covers every ID that its source still accepted.
The sections above describe the code before it. [A date only refuses](../age-clock.md) has the design and its cost.
