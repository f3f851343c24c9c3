# A write applied after a quota had refused its retry

Status: partly fixed

## Found by

An independent tester (a model) of recorded histories.

## How it showed

A put waited at a paused member. Its retry was refused by a prefix quota. Once there was space, the first attempt applied.

## Cause

Refusals for space were not recorded under the request ID, because the records could grow without a bound.

## Fix

From feature version 4 they are recorded, within the limit below. The record of a UUIDv7 lasts 10 minutes. Other IDs may take half of the quota, and new ones are then refused. Their number never falls, so that refusal holds without a record.

It does not hold if the quota is raised while an attempt is delayed. A member's own refusals, for its memory or disk, also speak only for one attempt.

## Cost

A write that a quota refused needs a new request ID.

## Test

`TestRefusalForSpaceHoldsForEveryAttempt` in `internal/state`. `TestRefusalOfAPermanentIDHoldsAfterARaiseOfTheQuota` is an expected failure.

## Independent check

An independent tester (a model) of the fix found two regressions. The records of puts that the disk alarm refused filled a disk of 128 MiB in 2 minutes. Puts with IDs that are not UUIDv7, which a prefix quota refused, exhausted the cluster's quota permanently.

Refusals are now recorded only within 1/1024 of the quota, and within 2 MiB during the disk alarm. Without that alarm, that of a UUIDv7 is always recorded, because it takes no quota. Beyond the limit a refusal speaks for one attempt, as in 0.2, and the Go client reports an unknown outcome if an earlier attempt has one.

`TestRefusalsTakeBoundedSpaceDuringADiskAlarm` and `TestRefusalsOfAPrefixQuotaLeaveRoomInTheQuota` show the regressions. `TestRefusalBeyondTheLimitOfRecordsHoldsForEveryAttempt` is an expected failure.
