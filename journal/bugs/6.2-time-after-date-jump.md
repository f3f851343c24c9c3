# 6.2 A time after a date jump selects the state before the jump

Status: fixed from feature version 5, unless both clocks are wrong alike

## Found by

An independent tester (a model) of recovery.

## How it showed

The store's date was an hour ahead for seconds. For the next hour, `--at` and `--until` stopped at the jump with status 0, and `revert` deleted good data.

## Cause

The replay and the members' index assumed that dates only rise.

## Fix

Where a time stops at an entry, the tools look for a later entry that is dated more than 5 s earlier. If one exists, they refuse and name both revisions; `--since` starts at the earlier one.
Timestamps are used instead of corrections, because feature version 2 has none, and a correction takes seconds.

Reading the rest of a day's log would take hours, so the search samples it, at distances that grow by an eighth both in positions and in time.

## Cost

Further GETs for each time, logarithmic in the length of the later log. None for members.

## Test

`TestTimeAfterDateJumpIsRefused` in `internal/ops/replay`.

## Independent check

An independent tester (a model) of the fix set the store's date an hour back. The refusal recommended the wrong revision, and `history --since` omitted the changes with low dates.
The log cannot show which date was wrong, so the refusal now names the revision for each case. `history` skips only leading entries.

The same period could also mislead the bisections over checkpoints, over a member's index and in `tailrace log`. They now sample the earlier log for a decrease of the date,
at a logarithmic number of GETs. `log --until` continues through dates that later move back.
Tests: `TestTimeBeforeLowDatesOmitsNothing`, `TestLogContinuesAfterDateJump`.

## Times within a period of low dates

Such a time selected the end of that period. If a replay ends with changes whose dates are below earlier ones, the tools now refuse and name the revisions; `--since` starts before them.
A date that was ahead leaves the same log, so there too the times from the wrong date until the next entry are refused. An entry that was claimed before its predecessor
committed does not count (`TestDelayedClaimMakesNoTimeAmbiguous`).

Dates that are behind, but not below any earlier one, cannot be noticed. A write at 12:00 that is dated 11:00 in a cluster that was idle since 10:00
leaves the same objects as a write at 11:00. The expected failure is `TestTimeBeforeLowDateOfIdleClusterOmitsItsChange`.

## Periods that are longer than their error

If the date is 30 s ahead for two minutes, most dates of that period occur only once. No entry contradicted them, so the tools selected a state that was 30 s too early, or too late for a date that was behind.
They now sample both sides of the selected position, bisect each decrease of the date, and search from it toward the position for a forward jump of about that size or more.
A time between the two is refused, and `--since` starts before dates that may be behind. An idle period leaves the same log as a jump, so a right time between one and a decrease is refused too.
A log whose dates never decrease by over 5 s causes no refusal. Test: `TestTimeWithinPeriodLongerThanItsDateErrorIsRefused`.
On real processes, with a date that was 20 s wrong for 70 s and members that restarted at each change, `restore --at` selected a wrong state at 5 of 6 times in that period. It now refuses all 6, and none with a right date.

An independent tester (a model) of that change found that `revert --at` and `history --endpoints` still selected a wrong state near the end of such a period, if a renewal or grant followed it.
They had checked only the position before the next change. They now also check the last entry up to the time (`TestTimeAtEndOfShiftedPeriodIsRefusedBeforeEntriesWithoutChanges`), and the tester's case passes.

Two samples show a decrease only if less time than that has passed between them. At a steady rate of writes, the search therefore misses one that is over 8 times its size away. It looks for the jump up to 64 times that size away.
An attempt read every entry instead. It found such a decrease, but one check of 20,000 entries took 583 ms instead of 21 ms on a loopback store. At the reader's 3,000 entries a second on S3,
every time would cost up to two hours for each day of the window, also with right dates and during an incident. It was undone. The expected failure is `TestTimeFarFromSmallDateDecreaseIsRefused`.

## Final fix

The readings in the log bound each entry's true time. Both former expected failures pass in `internal/ops/replay/clocks_test.go`,
and `TestTimeBeforeWriteWithDateBehindIsRefused` in `tests/undo` runs real processes.
The sections above describe the code before it. [A date only refuses](../age-clock.md) has the design and its cost.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes. After outages, pauses, kills and a date 2 s behind, `restore --at` and `history --since` matched the clients' record within 3.5 s at 23 times, and `--until` and `revert` refused none, at feature version 4 and at 3 beside a member of 0.2.
- On real processes, with a date that was 20 s ahead or behind for 70 s, the paths that replay refused each time in that period, and five tools refused none of 21 times with right dates, idle periods, an outage and a pause. Through the members, `revert --at` still selected a later state and `history --since` omitted changes, with status 0, in the last 20 s of a period that was behind if an entry without a revision followed it; the new test fails without the fix, and no existing test changed.
- After 1ea3d44, the case through the members is refused on real processes, and three sweeps of five tools found no wrong state, and no refusal with right dates. The changed tests only gain an argument.
- After 1ea3d44, on real processes, `revert --at` refuses the original case, `history --since` omits nothing, and the control reverts; with right dates, many entries without changes and running truncation, 30 of 30 calls through a member were right. The new test fails without the fix, and the changed tests only gain an argument.
