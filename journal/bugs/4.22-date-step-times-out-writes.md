# 4.22 Puts time out after the store's date steps back and a member restarts

Status: fixed

Since 0.4, [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. The tests below that did so are deleted.

## Found by

An independent tester (a model) of the fixes to recovery and the operator's tools.

## How it showed

The store's date stepped back by 5 or 60 minutes under three members, and one restarted. In bursts of up to a minute, a third of its puts failed with `request timed out`. Some failed in 5 of 5 runs, and none in 2 runs without the restart. Release 0.2 has the bug too.

## Cause

The other members keep the old date for 5 minutes (`clockStepTimeout`). The restarted one has the new date, and corrects the log's date every 6 s.
After each correction, the next entry with the old date moves log time ahead by the step, which expires the batches in flight.

## Fix

A member treats a write as deferred if its batch has expired in a jump to a date that recent entries have already carried. Log time never moves back, so that batch cannot apply later.
The write is proposed again after a backoff and admission, within its 30 s (2.9).

A jump to a date that the member has not seen still times out the writes in flight, once. It may be real time, after which they must be void.

Delaying the correction was rejected: after a restart of all members, log time would stand still, and no batch would expire.

## Regression

The first fix proposed every expired write again, at once. An independent tester (a model) read it and suspected three faults. Tests with constructed entries confirmed each; none was shown on real processes.

- A member that is suspended with its clocks sees the time that has passed as a jump. It proposed writes again that were void.
- A write could apply twice if the member did not recognize an earlier occurrence as its own: one from the original of a memory snapshot, or one that arrived out of order after a pause of 10 s.
  Now only a wait of at most 7 s leads to another proposal. A restore is not affected, because it ends all waits.
- The proposals had no backoff, bypassed admission, and for a large transaction continued after a cancellation.

## Second regression

Another independent tester (a model) of the fix showed on real processes that it undid the second fix of 5.1. At feature version 3, with a member paused for 5 s, 11-196 puts with an old token committed after `rotate-keys` had answered, in 12 of 14 rotations.
The command waited for 62 s of log time, which a jump supplies at once. The writes that the jump expired were now proposed again, under the identity from before the rotation.

`waitForVoidWrites` now also waits for 62 s on the monotonic clock, and until log time is 32 s past an entry that it proposed after 30 s of them. Without a jump, that takes as long as before.
`TestWaitForVoidWritesOutlastsJumpOfLogTime` in `internal/api` tests it.

The other readers of log time were searched. None concludes that a write is void: the two that compare it with an expiry ask about one batch, which stays expired.

## Cost

Such a write takes a further round trip. Since the fix of 4.23, the corrections repeat only beside a member of release 0.2 or with a wrong clock. Commands that bypass the API's write path are not proposed again.

## Test

`TestRestartedMemberWritesAfterBackwardDateStep` in `tests/undo`. It needs the store's latency, so that batches are in flight at the jump, and a member of release 0.2 for the corrections.
`TestWritesThatExpireAfterDateStepTakeNoEffect` in `internal/replica/recovery` shows the expiry in simulated time.
`expiry_test.go` in `internal/replica` and in `internal/api` covers the regression.

The original case, with a step of 5 minutes on real processes: none of 37,445 puts failed in two runs of 330 s, and none applied twice. Release 0.2 failed 192 of 3,960 in 100 s.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With a step of 5 minutes and no other fault, none of about 108,000 writes failed, and about 214,000 in all, also beside pauses, outages, kills and a member of 0.2, showed no loss or duplicate; a first jump still timed out 4 puts in 1 of 3 runs with idle members, and the changed setup of the simulated test is justified. At feature version 3, puts with an old token are now proposed again and commit after `rotate-keys` has answered (12 of 14 rotations, none of 8 before the fix, a regression).
- After the repair, no put with an old token committed after `rotate-keys` had answered, in 7 rotations at feature version 3 with a paused member and date steps in both directions. The changed setups of the two date-step tests are justified: their assertions are the same, and both fail if expired writes are not proposed again.
