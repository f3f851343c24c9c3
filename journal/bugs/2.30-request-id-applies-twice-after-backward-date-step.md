# 2.30 A request ID applies twice after a raise from feature version 2 and a backward date step

Status: fixed from feature version 5

Since 0.4, [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. The tests below that did so are deleted.

## Found by

An independent tester (a model) of the fixes of 4.23 and 2.28.

## How it showed

A put under a UUIDv7 applied and was evicted at feature version 2. The version was raised, the store's date stepped back by 1,300 s, and the member restarted. A retry applied again. Release 0.2 has the bug too.

## Cause

Evictions are not tracked below feature version 3. A correction lowers the bound of the untracked IDs to 10 minutes after `AheadSince`, for which the member took the store's date. That assumes that the log's date is the wrong one.

## Fix

`AheadSince` is the later of the store's date and the host's clock. That does not help a member of release 0.2, or one whose host's clock is behind too.
From feature version 4, apply therefore keeps the bound unless the correction would lower it by more than an hour. That covers a date of up to 80 minutes before the raise from version 2.

## A regression after a restore

An independent tester (a model) of that rule restored a backup while the store's date was an hour ahead. A restore raises the bound to its own date, and the correction kept it, so UUIDv7s stayed refused beyond 10 minutes.

An attempt stored the backup's floor in a new record, and kept the bound only up to it. New IDs were then accepted 2 s after the correction.
Another independent tester (a model) showed two retries that this let apply again: one under an ID that a backup of 0.2 omits, and one of a write that the source applied after the backup.
A bounded refusal is the lesser fault, so the attempt was undone. The refusal is listed under 6.9, and `TestRestoreWithDateAheadRefusesNewIDsForOneWindow` in `internal/state/backup` is expected to fail.

## The rest

- A larger step, corrected by a member whose clock is behind too. An attempt kept the bound for every step. The retry was refused, but after a forward jump of a year so were new UUIDv7s, which would last for that year: `TestCorrectionOfUntrackedJumpRefusesNewIDsForBoundedTime` failed. Both cases give the member and apply the same input (2.17). The attempt was undone.
  The IDs in a restored backup are untracked too, so such a step after a restore has the same effect (`TestLargeCorrectionKeepsRestoredIDsRefused`).
- Any step at feature version 3, corrected by such a member or by one of 0.2. Members of 0.2 apply that correction and the retry, and all others must reach the same state.

## Cost

If the log's date jumped ahead below feature version 3, and the correcting host's clock is still ahead, UUIDv7s stay refused for longer by that lead, at most by the jump. Setting the clock afterwards does not shorten this.
At feature version 4, such a jump of 20 to 80 minutes keeps them refused for 10 to 70 minutes after the correction, instead of 10. So does a date that was that far ahead at a restore.

## Test

`TestBackwardDateStepKeepsUntrackedRequestIDRefused` and `TestCorrectionWithoutHostClockKeepsUntrackedRequestIDRefused` in `internal/replica/recovery`.
`TestCorrectionToWrongDateKeepsUntrackedIDRefused` in `internal/state` has an expected failure for each open case.

The original case on real processes left the key at version 1 (one run). A host's clock that is behind was only simulated.

## Final fix

No date lowers the bound of the untracked IDs or shrinks a span, and a backup has spans for every ID that it omits, also at version 4.
`TestCorrectionToWrongDateKeepsUntrackedIDRefused`, `TestLargeCorrectionKeepsRestoredIDsRefused` and `TestNoSequenceOfDatesRepeatsARequestOrAgesDataEarly` pass.
The sections above describe the code before it. [A date only refuses](../age-clock.md) has the design and its cost.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case left the key at version 1 on real processes, and the test fails without the fix. Reading found no further case.
- A host's clock that is behind was not run. The cost also follows a restore while the store's date is an hour ahead: after the correction, even an ID that was 595 s ahead stayed refused (two runs), which the earlier code accepted after 2 s.
- The restore case passes, and no ID applied twice in 653 retries over seven restores (two chains of three, two sources of 0.2). A restored ID still applies twice after a correction of over 70 minutes, or if 0.2 evicted it at a leading date before writing the backup; one that the source applied after the backup is accepted after a correction by a member whose clock is behind too.
- After the undo, an ID that the source applied after the backup stays refused after a correction; the build before it applies the retry (one run each).
