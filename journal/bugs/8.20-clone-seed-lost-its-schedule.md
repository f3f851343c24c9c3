# 8.20 The simulation test of 1.44 passes without its fix

Status: open (a gap in the tests)

## Found by

A developer (a model) that disabled the fix.

## How it showed

`TestUnlinkedClonesKeepGetBudget` passed.

## Cause

Later changes altered the schedule of its seed.

## Fix

None. A fixed scenario of four unlinked processes without faults stayed within the budget without the fix (4 seeds). A wider search over latencies and faults did not finish.

## Cost

No test shows that the log passes `CloneCount` to its plan.

## Test

`TestScheduledClonesSharePollBudget` in `internal/log/pacing` covers the division of the polls.
