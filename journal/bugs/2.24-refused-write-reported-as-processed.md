# 2.24 A refused write was later reported as processed

Status: ended in 0.4, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: fixed from feature version 4; no fix is possible for the rest

## Found by

An independent tester (a model) of the API.

## How it showed

A put under the ID `order-1042` got `database space exceeded`. Its retry 10 minutes later got `AlreadyExists` with a revision, which is the answer of an applied write.

## Cause

The permanent record of an ID that is not a UUIDv7 did not say whether apply had refused the request. Version 4 also records refusals for space, which callers retry.

## Fix

From feature version 4 the record has the code of the refusal, and the retry gets `FailedPrecondition` with "had no effect". Below it, the frozen record of a refusal such as `lease not found` has the same fields as that of a write that applied.

## Cost

None.

## Test

`TestLateRetryOfARefusedWriteIsNotReportedAsApplied` in `internal/state`. Its case of version 3 is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes: after 10.5 minutes the retry got `FailedPrecondition`.
