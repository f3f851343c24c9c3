# 6.2 A time after a date jump selects the state before the jump

Status: partly fixed; no fix is possible for the rest, except for periods that the samples miss

## Found by

An independent tester (a model) of recovery.

## How it showed

The store's date was an hour ahead for seconds. For the next hour, `--at` and `--until` stopped at the jump with status 0, and `revert` deleted good data.

## Cause

The replay and the members' index assumed that dates only rise.

## Fix

Where a time stops at an entry, the tools look for a later entry that is dated more than 5 s earlier. If one exists, they refuse and name both revisions; `--since` starts at the earlier one.
Timestamps are used instead of corrections, because feature version 2 has none, and a correction takes seconds.

Reading the rest of a day's log would take hours, so the search samples it, at distances that grow by an eighth both in positions and in time. It can miss a wrong date that
lasted about as long as it was ahead, or a period of low dates that lies wholly between two samples with nearly equal dates.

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

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes. After outages, pauses, kills and a date 2 s behind, `restore --at` and `history --since` matched the clients' record within 3.5 s at 23 times, and `--until` and `revert` refused none, at feature version 4 and at 3 beside a member of 0.2.
