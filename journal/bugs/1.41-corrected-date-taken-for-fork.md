# 1.41 An upgrade takes a database for a fork's after a corrected date

Status: fixed

## Found by

An independent tester (a model) of upgrades, on real processes.

## How it showed

The store's date jumped ahead under release 0.1.2 and was corrected. Each upgraded member then restored, and kept its right database in `diverged/`.

## Cause

A database of release 0.1.2 has no checksums, so `hasForeignHistory` compares its date with the timestamps of the last entries. The date never moves back, so every entry after the correction lagged it, which counted as a fork.

## Fix

A lagging entry confirms the database if the database holds one of its batches, whose IDs are random for each process. A batch expires relative to log time, so the database still holds those that followed the correction.
Entries without a payload are skipped. A first version looked only at the last entry, and failed in 1 of 6 runs; the final one passed 25 of 25.

## Cost

A fork's database of release 0.1.2 now passes this check if the log has only empty entries at all of the fork's own positions, and the last common batch has not expired in the fork. Before, that held only if both had the same date.
A right database is still restored if all batches of its last entry with a payload had expired, or that entry is unreadable.

## Test

`TestUpgradeAfterCorrectedDateKeepsDatabase` and `TestDirectoryOfForkAfterCorrectedDateIsRestored` in `tests/recovery`, with the binary of release 0.1.2.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- After date jumps of 25 s and 1 h, none of 9 upgraded members restored or lacked a key; 3 of 3 restored before the fix.
