# 6.14 `history` and `--from-data-dir` omit writes silently, and `verify` fails on a busy cluster

Status: fixed

## Found by

An independent tester (a model) of recovery.

## How it showed

`history --by-user --endpoints` dropped changes whose entries were truncated. At feature version 2, `history` skipped the first entries of the window. The directory of a killed 0.1.2
member restored without a warning. `verify` gave up when each download outlasted its checkpoint.

## Cause

A change without an entry has no user. The window's start was an estimated time. Release 0.1 has no `applied-entries`. Each attempt of `verify` downloaded everything again.

## Fix

`--by-user` replays in that case, and so reports the window's start. That replay starts at the oldest checkpoint's position. `restore` warns whenever the directory cannot show that it is complete.
`verify` keeps the unchanged files between attempts, as `restore --from` does.

## Cost

`verify` keeps those files in `--work-dir` until it ends.

## Test

`TestHistoryByUserReportsThatEntriesAreTruncated` and `TestVerifyOutlastsCheckpointsThatAreDroppedDuringDownload` in `tests/undo`, `TestHistoryHasFirstChangesOfWindowBelowFeatureVersion3`, `TestStoppedStateWithoutAppliedEntriesWarnsOfMissingWrites`.

## Independent check

An independent tester (a model) of the fix found that the new start of the replay made `history` drop every entry with a date before `--since`, also in the middle of the log. It now drops only the leading ones.
Test: `TestTimeBeforeLowDatesOmitsNothing`.
