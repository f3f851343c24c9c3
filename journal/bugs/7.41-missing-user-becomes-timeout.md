# 7.41 After a lost response, "user name not found" becomes a timeout

Status: fixed, except for a caller that has no token of a member

## Found by

An independent tester (a model) of the clients.

## How it showed

Of 1,388 random writes through the proxy whose first response was lost, 48 Auth writes for an absent user got `request timed out` instead of `user name not found`. The error leaves the outcome open, so it is no wrong answer.

## Cause

Members give the same error, as etcd does, to a caller whose certificate names no user, and do so before they look up the request ID. After an attempt that may have applied, the client cannot tell that refusal from the recorded result.

## Fix

With the metadata `tailrace-recorded-errors`, a member gives the result of apply another text, which the client takes as final and converts back. Members of 0.4 ignore the key.
Apply refuses an absent caller with the same error, but only one without a credential revision, as with a certificate. The result is therefore marked only for other callers.
To tell the two apart for all would change the results of apply.

## Failed attempt

It added the error to `finalWriteErrors`. `TestRetryReportsMissingUser` then passed, but `TestRefusalIsReportedOnlyIfNoAttemptMayHaveApplied` and `TestLockHasUnknownOutcomeIfItsFailoverIsRefused` failed: a write that has applied is reported as refused if its caller is deleted before the retry. That is a wrong answer, so the change was undone.

## Cost

Auth writes have one more metadata key.

## Test

`TestAuthWriteReportsMissingUserAfterLostResponse` in `tests/proxy`. `TestRetryReportsMissingUser` is expected to fail.
