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

A member proposes a write again if the first occurrence of its batch has expired. Log time never moves back, so that batch cannot apply later.
The proposal passes `recordDelay`, as one after a deferral does (2.9).

Delaying the correction was rejected: after a restart of all members, log time would stand still, and no batch would expire.

## Cost

Such a write takes a further round trip. The corrections still repeat until the dates agree. Commands that bypass the API's write path are not proposed again.

## Test

`TestRestartedMemberWritesAfterBackwardDateStep` in `tests/undo`. It needs the store's latency, so that batches are in flight at the jump.
`TestWritesThatExpireAfterDateStepTakeNoEffect` in `internal/replica/recovery` shows the expiry in simulated time.
