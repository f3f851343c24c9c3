# The Go client and the proxy reported an applied write as refused

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

A hedge or retry was refused after a changed limit, after `auth disable` or with an expired token, although another attempt had applied. One Grant made two leases, and a Revoke that applied returned `lease not found`.

## Cause

The client took every error that it did not know as recorded under the request ID, but limits, identity and the ID itself are checked before that record. Lock did not track earlier attempts at all. `clientv3` repeats Grant, Revoke and Alarm after `Unavailable`, and each repetition got a new ID.

## Fix

`client/outcome.go` lists the errors that every copy gets. Any other one refuses only its copy, and becomes `ErrTimeout` after an attempt with an unknown outcome. A list of the unrecorded errors was rejected, because each new error would be unsafe by default.
For the three repeated methods, `clientv3` gets the timeout's text with the code `Unknown`, which it reports as `ErrTimeout` and does not repeat.
This covers the attempts of one call. What a member answers when a caller repeats an ID in a later call is the member's part.

## Cost

A recorded refusal that is not on the list, such as `user name not found`, is reported as an unknown outcome after a failed attempt.

## Test

`TestRefusalIsReportedOnlyIfNoAttemptMayHaveApplied`, `TestLockHasUnknownOutcomeIfItsFailoverIsRefused`, `TestRepeatableWritesEndAfterMaxAttempts`.
