# 4.25 On an idle log, the disk alarm's compaction frees no space

Status: fixed

## Found by

A developer (a model), because the fix of 4.24 made `TestFullDisksAreCompactedAndRecover` fail.

## How it showed

All disks were short, the history was compacted once, and the alarm then stayed for the two minutes of the test.

## Cause

The database keeps a snapshot of the last applied entry. That entry was the compaction, so the snapshot retained every row that the collector removed afterwards. The test had passed because its timing caused two compactions.

## Fix

A member commits an empty entry before it reclaims space. If that fails, it reclaims what it can, and repeats both later.

## Cost

One empty entry for each reclaim of a short member.

## Test

`TestAlarmFreesDiskSpaceOnAnIdleLog` in `tests/resources`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With two short members on an idle log, the alarm ended after about 2 s, while the previous build kept it for the 60 s observed. One short member added no entry in 100 idle seconds.
