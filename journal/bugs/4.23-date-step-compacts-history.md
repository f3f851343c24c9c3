# 4.23 A backward step of the store's date compacts history early

Status: partly fixed; no fix was tried for the rest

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

## The rest

- A step that lasts more than 5 minutes is corrected once. When the date is right again, history ages by the step, as in any forward jump.
- A member of release 0.2, or one whose host's clock is wrong, still repeats the corrections.

The second tester showed three more cases, which have no tests of their own:

- All members restart during a step of only 30 s. They follow it at once, so this is the first case.
- The only member with the old date is paused for 130 s. Its record expires, and after it resumes the corrections repeat (5 in all).
- History that is written while log time stands still ages by that time at the next entry with the old date. With a retention of 1 minute, it was compacted at an age of 1 s.

No fix was attempted, for lack of time. Apply would have to shift the history marks at a correction, but only if the log's date had been right, and a correction does not record that.

## Cost

While the correction waits, only entries of the members with the old date advance log time. If they write nothing, it stands still for about 5 minutes, or for 2 after they are killed.
No batch expires meanwhile, and below feature version 4 `rotate-keys` waits longer or fails. Their next entry can time out the writes in flight at the restarted member, once (4.22).

During a forward step of more than 10 minutes in which a member has started, UUIDv7s are refused from its first entry on, no longer only in part for the first 5 minutes.

## Test

In `internal/replica/recovery`: `TestBackwardDateStepKeepsHistory`, `TestForwardDateStepAgesHistoryOnlyOnce`, and `TestDateIsCorrectedOnceMembersWithOldDateAreGone` for the end of the wait.
`TestEndOfLastingDateStepKeepsHistoryAndResponses` is expected to fail.

The original case on real processes kept the revision for all of its 70 s (one run).
With a step of 5 minutes and 350 s of load, log time advanced by 361 s, and none of 83,612 writes failed. Before the fix it advanced by 19,885 s in about 80 s.
The case of the forward step kept the revision too (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case kept its history with steps of 2 minutes and 24 hours. History was still compacted early after a forward step of 2 minutes and a restart, after a pause of 130 s of the last member with the old date, after a step of 30 s in which all members restarted, and when it was written while log time stood still.
- Forward steps of 120 and 300 s kept the history, and the test fails without the fix. Corrections still repeat if only one store node's clock steps ahead and its member restarts, or beside a member of 0.2: an hour of history was compacted at 32-39 s (two runs each).
