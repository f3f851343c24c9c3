# 1.4 A survey of any age verifies the tail

Status: fixed

## Found by

An independent tester (a model) of the log.

## How it showed

A member lost the store during its survey. An entry that was written meanwhile was deleted 10 s later. The member then read past it, and filled it.

## Cause

Only the start of a survey was compared with the last expiry of the tail check. Each lost race also renewed that check, even one against an old entry.

## Fix

A survey that is older than 3 s is repeated. It does not age while the member's polls keep finding the apparent tail, so a slow store or a [slow listing](1.27-slow-listing-of-long-log.md) still verifies it.
The polls overlap, so only a pause or an outage leaves 3 s between their responses. A 404 counts only if the tail check has not expired since its request.
A race that is lost to a foreign entry renews the check only if that entry is less than 3 s old.

## Cost

A further survey after a pause or an outage during one. On a store slower than 1 s, an idle member polls every second, without waiting for the response.

## Test

`TestSurveyFromBeforePauseDoesNotVerifyTail`, `TestLostRaceForOldEntryDoesNotRenewTailCheck` and `TestStoreSlowerThanTailTimeoutStillServes` in `internal/log`.

## Independent check

The first fix doubled the limit at each rejection, up to 48 s. An independent tester (a model) of the fix interrupted three surveys in a row, and the member accepted one of 8 s.
The limit is now fixed. A probe that was sent late in a stall could also release a stale read after 5 s.
Tests: `TestInterruptedSurveysDoNotAdmitOlderSurvey` and `TestProbeThatOutlastsTailCheckReleasesNoRead`.

The tester also found that almost no default read succeeded once each store request took 3.2 s. Test: `TestOpenPositionsDoNotDelayVerificationOnSlowStore`.
Calls that three members answered / failed in the 100 s after such a slowdown, in one run each:

| Load | 0.2 | 0.3 |
|---|---|---|
| Reads | 53 / 17 | 72 / 9 |
| Reads and writes | 138 / 20 | 105 / 31 |
