# 1.4 A survey of any age verifies the tail

Status: fixed

## Found by

An independent tester (a model) of the log.

## How it showed

A member lost the store during its survey. An entry that was written meanwhile was deleted 10 s later. The member then read past it, and filled it.

## Cause

Only the start of a survey was compared with the last expiry of the tail check. Each lost race also renewed that check, even one against an old entry.

## Fix

A survey that is older than 3 s is repeated. The limit doubles with each rejection, up to 48 s, so that a slow store still verifies the tail, and falls to twice the age of the accepted survey.
A survey does not age while the member's polls keep finding the apparent tail. Without that rule, a [slow listing](1.27-slow-listing-of-long-log.md) was repeated several times.
A race that is lost to a foreign entry renews the check only if that entry is less than 3 s old.

## Cost

A further survey after a pause or an outage during one. On a simulated store with 4 s for each request, the first read took 65 s.

## Test

`TestSurveyFromBeforePauseDoesNotVerifyTail`, `TestLostRaceForOldEntryDoesNotRenewTailCheck` and `TestStoreSlowerThanTailTimeoutStillServes` in `internal/log`.
