# 7.12 JSON cut steady readers, ignored `Grpc-Timeout`, and lacked `http_status`

Status: fixed

## Found by

An independent tester (a model) of access control.

## How it showed

A large response was cut while its client read 2 MiB/s. In an outage, a put outlasted its `Grpc-Timeout` by seconds. A stream's last error lacked the field that lua-resty-etcd reports.

## Cause

A response was one write, whose progress the stall check could not see. The wait for the store ignored the call's context.

## Fix

Responses are written in pieces of 64 KiB. Watch and keep-alive messages stay one HTTP chunk each, which some clients rely on, so the stall check still sees no progress inside one such message or part.
A JSON call returns at its deadline, and finishes as a task that stays charged for its request. The error has `http_status`.

## Cost

None measured.

## Test

`TestLargeResponseIsInterruptedOnlyBelowTheMinimumRate` in `internal/api/gateway`, and `TestJSONCallEndsAtItsTimeoutWhileTheStoreHangs` in `internal/api`. The existing check of a stream's last line expects `http_status`.

## Independent check

An independent tester (a model) of the fix found that Lock still outlasted its timeout in an outage, because its writes ignore the caller's deadline. Lock and Campaign now answer 0.5 s after the deadline at the latest, and finish as a task.
The delay lets a healthy member delete the candidate's key first (`TestJSONLockEndsAfterItsTimeoutWhileTheStoreHangs`).
