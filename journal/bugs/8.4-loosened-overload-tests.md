# 8.4 Three tests were looser than they needed to be

Status: fixed

## Found by

A model that reviewed the history of the tests.

## How it showed

A stale read in an outage had 30 s instead of 3 s, a lagging majority was not required to be ready, and a lag no longer failed the fault tests.

## Cause

Each was relaxed in passing. The last followed from logging a lag as a warning.

## Fix

All three are strict again. The two GET limits that rose from 3.2 to 3.8 times the PUT budget stay: they are `probing.BudgetFactor`, which ced89c5 raised on purpose. That allows 950 GETs a second, within the budget of 1,000 that the simulation checks with its own constant.

## Cost

None.

## Test

`TestStaleReadsWorkThroughStoreOutage` and `TestLaggingMajorityGoesOnServing` in `tests/overload`, and `errorLine` in `tests/faults`.

## False warnings that the strict test found

On a loaded machine, `TestEachFault` found two false `cannot keep up` warnings. A member that was paused with one unapplied entry counted the 20 s of the pause as lag; a gap between two samples now counts for at most 1 s. While store requests failed, all members waited for the same entry, and warned; a member that stays in service now warns only if it or another member has a later entry. Tests: `TestPauseOfTheProcessIsNoLag` and `TestLogIsStalledOnlyIfNoMemberHasALaterEntry` in `internal/member`.
