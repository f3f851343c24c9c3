# 2.30 A request ID applies twice after a raise from feature version 2 and a backward date step

Status: partly fixed; no fix was tried for the rest

## Found by

An independent tester (a model) of the fixes of 4.23 and 2.28.

## How it showed

A put under a UUIDv7 applied and was evicted at feature version 2. The version was raised, the store's date stepped back by 1,300 s, and the member restarted. A retry applied again. Release 0.2 has the bug too.

## Cause

Evictions are not tracked below feature version 3. A correction lowers the bound of the untracked IDs to 10 minutes after `AheadSince`, for which the member took the store's date. That assumes that the log's date is the wrong one.

## Fix

`AheadSince` is the later of the store's date and the host's clock. Apply is unchanged.

The rest is a correction by a member of release 0.2, or by one whose host's clock is behind too. The latter sees the same as at the end of a forward jump,
where keeping the bound would refuse every UUIDv7 for as long as the date jumped (2.17).

## Cost

If the log's date jumped ahead below feature version 3, and the correcting host's clock is still ahead, UUIDv7s stay refused for longer by that lead, at most by the jump. Setting the clock afterwards does not shorten this.

## Test

`TestBackwardDateStepKeepsUntrackedRequestIDRefused` in `internal/replica/recovery`. `TestCorrectionWithoutHostClockKeepsUntrackedRequestIDRefused` is an expected failure.

The original case on real processes left the key at version 1 (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case left the key at version 1 on real processes, and the test fails without the fix. Reading found no further case.
