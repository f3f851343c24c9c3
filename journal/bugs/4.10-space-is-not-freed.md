# 4.10 A full quota stayed full although its history was old

Status: fixed from feature version 4

## Found by

An independent tester (a model) of the state machine.

## How it showed

NOSPACE stayed for six times the retention after all keys were deleted. A full prefix quota waited a whole retention for history that was older.

## Cause

History ages with log time, which stands still on an idle log. The age of less than 1/32 of `--history-size` was not recorded.

## Fix

At every feature version, a member proposes an empty entry every 2 s while the log is idle, space is short and time can free some. From version 4, history of any size gets marks. Dating them by the entry that wrote it caused [4.15](4.15-outage-shortens-retention.md). Marks beyond the retention are merged.

## Cost

Up to one PUT every 2 s for each member during such a shortage.

## Test

`TestQuotaAlarmLiftsOnAnIdleLog` in `tests/resources`, and `TestFullPrefixQuotaCompactsOldHistoryAtOnce` in `internal/state`.
