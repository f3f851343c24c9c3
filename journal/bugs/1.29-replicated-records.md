# 1.29 Replicated member records stop a member on a copy of the prefix

Status: fixed

## Found by

CI, in `TestCopyOfPrefixStaysSeparate/replica` on a loaded machine.

## How it showed

The member on the copy restored, and then refused to start, because the original's records were ahead of its log.

## Cause

The comparison of hashes counted the records of members that it had refused as users of another prefix. Two of them outnumbered it.

## Fix

Their hashes do not count, and a serving member ignores their positions. A starting member still heeds those, because they show that the copy is incomplete.

## Cost

None.

## Test

`TestReplicatedRecordsCauseNoRestoreOnCopy` in `tests/identity`.
