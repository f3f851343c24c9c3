# 7.41 After a lost response, "user name not found" becomes a timeout

Status: open; an attempt failed

## Found by

An independent tester (a model) of the clients.

## How it showed

Of 1,388 random writes through the proxy whose first response was lost, 48 Auth writes for an absent user got `request timed out` instead of `user name not found`. The error leaves the outcome open, so it is no wrong answer.

## Cause

Members give the same error, as etcd does, to a caller whose certificate names no user, and do so before they look up the request ID. After an attempt that may have applied, the client cannot tell that refusal from the recorded result.

## Fix

None. The attempt added the error to `finalWriteErrors`. `TestRetryReportsMissingUser` then passed, but `TestRefusalIsReportedOnlyIfNoAttemptMayHaveApplied` and `TestLockHasUnknownOutcomeIfItsFailoverIsRefused` failed: a write that has applied is reported as refused if its caller is deleted before the retry. That is a wrong answer, so the change was undone.

Not tried: members could mark the recorded error in a trailer, which their transport lacks for unary calls.

## Cost

None.

## Test

`TestRetryReportsMissingUser`, an expected failure.
