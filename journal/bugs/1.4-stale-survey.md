# 1.4 A survey of any age verifies the tail

Status: fixed

## Found by

An independent tester (a model) of the log.

## How it showed

A member lost the store during its survey. An entry that was written meanwhile was deleted 10 s later. The member then read past it, and filled it.

## Cause

Only the start of a survey was compared with the last expiry of the tail check. Each lost race also renewed that check, even one against an old entry.

## Fix

A survey that is older than 3 s is repeated. It does not age while the member's polls keep finding the apparent tail, so a [slow listing](1.27-slow-listing-of-long-log.md) still verifies it.
The tail check expires 3 s after the request that last saw the tail was sent. A 404 counts only if the tail check has not expired since its request.
A race that is lost to a foreign entry renews the check only up to that entry's timestamp.

## Cost

A further survey after a pause or an outage during one. On a store slower than 0.5 s, a member polls up to four times a second, without waiting for the response.
On a store slower than about 2.5 s, [writes and default reads fail](1.30-slow-store.md).

## Test

`TestSurveyFromBeforePauseDoesNotVerifyTail`, `TestLostRaceForOldEntryDoesNotRenewTailCheck` and `TestStoreLatencyBelowTailTimeoutStillServes` in `internal/log`.

## Independent check

The first fix doubled the limit at each rejection, up to 48 s. An independent tester (a model) of the fix interrupted three surveys in a row, and the member accepted one of 8 s.
The limit is now fixed. A probe that was sent late in a stall could also release a stale read after 5 s.
Tests: `TestInterruptedSurveysDoNotAdmitOlderSurvey` and `TestProbeThatOutlastsTailCheckReleasesNoRead`.

The tester also found that almost no default read succeeded once each store request took 3.2 s. The second fix therefore dated each 404 by its arrival, which reopened this bug:
another independent tester (a model) raised the response delay gradually to 8 s, and got a stale read and a reused revision.
A 404 is now dated by its request. Tests: `TestDelayedResponsesDoNotRenewTailCheck` and `TestLostRaceRenewsTailCheckOnlyToEntryTime`.
The loss of availability is [1.30](1.30-slow-store.md).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The tail listings of 1.30 reopened it on real processes: stale reads for an entry deleted after 4.5 s, and a reused revision for entries deleted after 20 s. After their removal, those three cases and the original one passed.
