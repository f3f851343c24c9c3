# 2.3 An applied write was reported as refused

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
For a caller that repeats an ID itself, apply looks for the record before it enforces a limit, from feature version 4. A member that gets a write with an ID above the limits waits for a barrier and reads the record. It proposes only a matching retry.
Below version 4 it answers from the record itself, also when apply has refused the retry. Passing on every write with an ID was rejected, because any client could then fill the log with oversized ones.

## Cost

A recorded refusal that is not on the list, such as `user name not found`, is reported as an unknown outcome after a failed attempt. Apply computes the size of each transaction with an ID. The refusal of an oversized write with an ID takes a barrier, and a member receives up to 4.5 MiB of such a request.

## Test

`TestRefusalIsReportedOnlyIfNoAttemptMayHaveApplied`, `TestLockHasUnknownOutcomeIfItsFailoverIsRefused`, `TestRepeatableWritesEndAfterMaxAttempts`, `TestRetryGetsFirstResponseAfterLimitsAreLowered` and `TestRetryAboveLoweredLimitsGetsItsFirstResponse`.

## Independent check

An independent tester (a model) found that a Range with a request ID was served up to 4.5 MiB. It now gets the same error as without one (`TestRequestIDDoesNotRaiseTheMessageLimitOfARange`).
Other unary calls with an ID, such as UserGet, are still received up to that size.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- `leads/retry-after-lowered-limit` and `clients/hedge-refused-but-applied` pass. At feature version 2, eleven kinds of oversized writes with an ID were refused; a Range of 4.5 MiB with an ID is accepted.
