# 8.20 The simulation test of 1.44 passes without its fix

Status: fixed

## Found by

A developer (a model) that disabled the fix.

## How it showed

`TestUnlinkedClonesKeepGetBudget` passed.

## Cause

Later changes altered the schedule of its seed.

## Fix

The test is now a fixed scenario in `internal/log`: six unlinked processes under two names, with a PUT budget of 100, measured after 10 s of load.
Without identity checks, they send 391-485 GETs a second with the fix of 1.44 and 876-909 without it, against a limit of 600 (4 seeds).
Four processes are too few: without the fix they send 593-627, which may be why an earlier attempt with four stayed within the budget.

On one seed, two of the six completed no write in the measured 5 s. That also happens without the fix, and was not investigated.

## Cost

None.

## Test

`TestUnlinkedClonesKeepGetBudget` fails on all four seeds if the log passes no `CloneCount` to its plan.
