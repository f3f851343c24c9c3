# 1.38 A second truncation deleted `unconfirmed/`

Status: fixed

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

After a rollback of the bucket, `unconfirmed/` had the only copy of an acknowledged write. The next restore after a truncation replaced it. No log line named the directory.

## Cause

The fix of [1.7](1.7-restore-over-last-copy.md) kept one database, but a member cannot tell which truncation followed a rollback.

## Fix

The previous database moves to `unconfirmed/earlier/`, and so on. Each such restore logs the directory. A disk that is short of space still deletes them, the newest last.

## Cost

The space of one database for each restore that a truncation causes, until the operator deletes the directory or the disk is short of space.

## Test

`TestLaterTruncationsKeepUnconfirmedDatabase` in `internal/replica/recovery`.

## Independent check

An independent tester (a model) of the fix ran 40 MiB of data on a disk of 140 MiB. The databases accumulated until the disk was short, and the member then deleted all of them, including the newest, after 3 of 6 truncations.
A shortage now deletes `unconfirmed/earlier/` first, and the newest database only if it persists. A download without room deletes them in that order too, and is repeated before the member gives up `state/`.
Test: `TestFullDiskKeepsNewestUnconfirmedDatabase` in `internal/replica/recovery`.

If the kept databases made the disk short during a restore and the member then served alone, it raised NOSPACE for about 0.1 s. The tester saw that in 2 of 8 rounds in each of 2 runs, without a loss of history.
The alarm acted on a sample of the disk from before the member served, when `replaced/` could not be deleted yet. A member now raises it only after a sample that follows the release of `replaced/` and leaves nothing to delete.
That delays a justified alarm after a start by the time of those deletions, plus 0.1 s for each.
Test: `TestReplacedDatabaseRaisesNoAlarm` in `tests/resources`, which failed in 4 of 4 runs before the fix and in 0 of 12 after it. `TestUnconfirmedDatabaseRaisesNoAlarmAtStart` never showed the alarm.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Repeated truncations on a small disk deleted the newest kept database with the old ones, and briefly raised the alarm on a lone member.
- The newest database was kept through repeated truncations on disks of 110 and 140 MiB. The disk alarm of 0.1 s remains (3 of 8 rounds).
- The test fails without the alarm's new condition, and passed 3 of 3 runs with it. No other case was run.
