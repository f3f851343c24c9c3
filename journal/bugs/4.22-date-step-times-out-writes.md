# 4.22 Puts time out after the store's date steps back and a member restarts

Status: fixed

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

## Cost

Such a write takes a further round trip. The corrections still repeat until the dates agree. Commands that bypass the API's write path are not proposed again.

## Test

`TestRestartedMemberWritesAfterBackwardDateStep` in `tests/undo`. It needs the store's latency, so that batches are in flight at the jump.
`TestWritesThatExpireAfterDateStepTakeNoEffect` in `internal/replica/recovery` shows the expiry in simulated time.
`expiry_test.go` in `internal/replica` and in `internal/api` covers the regression.

The original case, with a step of 5 minutes on real processes: none of 37,445 puts failed in two runs of 330 s, and none applied twice. Release 0.2 failed 192 of 3,960 in 100 s.
