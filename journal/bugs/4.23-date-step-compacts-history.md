# 4.23 A backward step of the store's date compacts history early

Status: fixed from feature version 5. No member serves below feature version 5 any more ([decision](../old-versions.md#ending-version-4)).

## Found by

An independent tester (a model) of the fix of 4.22.

## How it showed

The store's date stepped back by 2 minutes, one of three members restarted, and all wrote. With `--history-retention 1h --history-size 1MiB`, a revision was compacted at an age of about 40 s. Release 0.2 has the bug too.

## Cause

The other members ignore the step for 5 minutes. The restarted one corrected the log's date, up to once a second, and each next entry with the old date added the step to log time, which measures the age of history.

## Fix

A member postpones the correction while another member's record has a date that is ahead of the store's and agrees with this host's clock. It does not if the log's date is ahead of that clock too.
Records of stopped members and those older than 2 minutes do not count, so the correction still follows a restart of all members. Apply is unchanged, so the fix holds from feature version 3.

A second independent tester (a model) found the same after a forward step of 2 minutes: the restarted member had the new date, and the others corrected it again and again. A revision was compacted at an age of 52 s.
A member now subtracts a forward step that it ignores from the lead of the log's date.

History still aged by the step when the date was right again after the members had followed it, which takes 5 minutes or a restart of all.
Corrections also still repeated after a pause of the last member with the old date, with a wrong host's clock, and when only one node of the store stepped.
In each case a jump undoes a correction. From feature version 4, apply records the distance of a correction, and moves the history marks along with the first advance of log time that is about as large or larger.

History that was written while log time stood still aged by that time at the next entry with the old date. From version 4, the newest mark stays provisional while entries are more than 15 s behind the log's date.
## The rest

- A forward jump that undoes no correction ages history once. So does a date that returns in several steps, or after an idle period as long as the step. Apply sees the same entries as after an idle period.
  An attempt let each entry age history and responses by at most a minute. That kept history in all three cases and responses in two, but seven existing tests failed, such as `TestFullPrefixQuotaCompactsOldHistoryAtOnce`: after an idle period, a full quota no longer freed expired history. It was undone.
- Below feature version 4, and so beside a member of 0.2, the cases that need that version remain. Members of 0.2 compact by the earlier rule, and all others must reach the same state.

## Cost

While the correction waits, only entries of the members with the old date advance log time. If they write nothing, it stands still for about 5 minutes, or for 2 after they are killed.
No batch expires meanwhile, and below feature version 4 `rotate-keys` waits longer or fails. Their next entry can time out the writes in flight at the restarted member, once (4.22).

During a forward step of more than 10 minutes in which a member has started, UUIDv7s are refused from its first entry on, no longer only in part for the first 5 minutes.

The database has a new record. After each correction, one idle period of its length may not count, which keeps history for up to one more retention.
While corrections repeat, the time between each and the next jump does not count either, so history that is written only every few seconds may not age until the dates agree.
## Test

In `internal/replica/recovery`: `TestBackwardDateStepKeepsHistory`, `TestForwardDateStepAgesHistoryOnlyOnce`, and `TestDateIsCorrectedOnceMembersWithOldDateAreGone` for the end of the wait.
For feature version 4: `TestEndOfLastingDateStepKeepsHistoryAndResponses`, `TestRestartOfAllMembersDuringDateStepKeepsHistoryAndResponses` and `TestPauseOfMemberWithOldDateKeepsHistoryAndResponses`.

In `internal/state`: `TestUndoneCorrectionsAgeNeitherHistoryNorResponses`, `TestStalledLogTimeAgesNeitherHistoryNorResponses` and `TestCorrectionDiscountsOnlyOneIdlePeriod`. These are expected to fail:
`TestForwardDateStepKeepsHistoryAndResponses`, `TestDateReturnInTwoStepsKeepsHistoryAndResponses`, `TestDateReturnAfterIdlePeriodKeepsHistoryAndResponses` and `TestUndoneCorrectionsBelowFeatureVersion4KeepHistoryAndResponses`.

The original case on real processes kept the revision for all of its 70 s (one run).
With a step of 5 minutes and 350 s of load, log time advanced by 361 s, and none of 83,612 writes failed. Before the fix it advanced by 19,885 s in about 80 s.
The case of the forward step kept the revision too (one run).
So did the restart of all members (two runs), the pause with 9 corrections (one) and stalled log time (one). Without the rules of version 4, they lost it at ages of 39 and 79 s, 147 s and 1 s.
A wrong host's clock and a step of one node were not run on real processes.

## Final fix

History ages only by the age clock. One tick carries a whole idle period, which the failed cap could not.
The former expected failures pass at version 5, in `internal/state/ageclock_test.go`.
The sections above describe the code before it. [A date only refuses](../age-clock.md) has the design and its cost.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case kept its history with steps of 2 minutes and 24 hours. History was still compacted early after a forward step of 2 minutes and a restart, after a pause of 130 s of the last member with the old date, after a step of 30 s in which all members restarted, and when it was written while log time stood still.
- Forward steps of 120 and 300 s kept the history, and the test fails without the fix. Corrections still repeat if only one store node's clock steps ahead and its member restarts, or beside a member of 0.2: an hour of history was compacted at 32-39 s (two runs each).
- Over three backward steps of 2 hours with restarts, kills and wipes, history was kept at feature version 4 and still aged with a retention of 10 s. The members' hashes agreed, also at version 3 beside a member of 0.2.
