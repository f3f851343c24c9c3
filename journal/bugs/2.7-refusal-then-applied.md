# 2.7 A write applied after a quota had refused its retry

Status: fixed

## Found by

An independent tester (a model) of recorded histories.

## How it showed

A put waited at a paused member. Its retry was refused by a prefix quota. Once there was space, the first attempt applied.

## Cause

Refusals for space were not recorded under the request ID, because the records could grow without a bound.

## Fix

From feature version 4 they are recorded, within the limit below. The record of a UUIDv7 lasts 10 minutes. Other IDs may take half of the quota, and new ones are then refused. Their number never falls, so that refusal holds without a record.

It does not hold if the quota is raised while an attempt is delayed.

## Cost

A write that a quota refused needs a new request ID.

## Test

`TestRefusalForSpaceHoldsForEveryAttempt` in `internal/state`.

## Independent check

An independent tester (a model) of the fix found two regressions. The records of puts that the disk alarm refused filled a disk of 128 MiB in 2 minutes. Puts with IDs that are not UUIDv7, which a prefix quota refused, exhausted the cluster's quota permanently.

Refusals are now recorded only within 1/1024 of the quota, and within 2 MiB during the disk alarm. Without that alarm, that of a UUIDv7 is always recorded, because it takes no quota. Beyond the limit a refusal then spoke for one attempt.

`TestRefusalsTakeBoundedSpaceDuringADiskAlarm` and `TestRefusalsOfAPrefixQuotaLeaveRoomInTheQuota` show the regressions.

## Second fix

From feature version 4:

- A member that refuses a write for the number of leases or the size of its response proposes that refusal (`Annotations.Refusal`), and apply records it. Its refusals for disk space are `Unavailable`, an unknown outcome.
- Beyond the limit of records, apply keeps the span of the refused UUIDv7 timestamps, one for each 10 s, and refuses all growth under new IDs in it.

Those refused writes now reach the log. After a disk alarm, puts with a UUIDv7 can be refused for 1 s longer, and those of a client whose clock is behind until its IDs have passed the spans.
`TestRefusalBeyondTheLimitOfRecordsHoldsForEveryAttempt`, `TestRefusalsWithoutRecordsAffectOnlyTheirSpan`, `TestRefusalForTheResponseSizeHoldsForEveryAttempt` and `TestLeakedLeasesStopAtTheLimitOfTheMemory` test it.

## What the second fix left

A member cannot tell a first attempt from a retry whose predecessor waits at a paused member. A first attempt must get etcd's error, so both get it, and only stored state can then stop the predecessor.

- Below feature version 4, apply is frozen and stores none.
- IDs that are not UUIDv7 have no order and no expiry, so bounded state that covers any number of refused ones must also refuse unused ones for good.
- A span of timestamps ahead of the date would let one wrong clock block the later puts of every client.

Only the caller knows of the earlier attempt. The Go client and the proxy report an unknown outcome.

## Third fix

A first attempt need not get etcd's error: only callers with a request ID are concerned, and etcd has none. A refusal without a record or span is now `Unavailable` with its cause ([definite answers](../definite-answers.md)).
`TestRefusalIsProvisionalExactlyIfAnotherAttemptCanApply` and `TestRefusalForSpaceIsDefiniteOnlyIfItHolds` test it.

## Refusals for the size of a request

An independent tester (a model) of the state machine made a delayed put apply after its retry got `request is too large`, by raising the limit in between.
From feature version 4, the member spends the request ID on an empty transaction before it refuses. That costs one small write, and the caller needs a new ID after the raise.
Below version 4 it does not, because programs for release 0.2 may send the write again under its ID. `TestWriteThatWasTooLargeDoesNotApplyAfterLimitIsRaised` passes at version 4, and is expected to fail at 3.

### Independent check

An independent tester (a model) of that fix found a regression. After a restore, the retry of a refused put under an ID that is not a UUIDv7 got "request was processed". So did one after 10 minutes.
That was the answer to the empty transaction, whose response was gone. The member now repeats the refusal (`TestLateRetryOfWriteThatWasTooLargeIsNotReportedAsApplied`).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes. In 100 s of disk alarms activated by hand, full quotas, too large responses, kills and wipes, none of about 1,450 refused writes applied on a retry, and `verify` and `restore --from` passed; a write refused as too large still applies after that limit is raised.
- The delayed put no longer applied after the limit was raised. A write that was too large was later reported as processed; the restore variant of that case passed after the repair.
- After a restore, the retry of an oversized put under an ID that is no UUIDv7 was refused again, and no oversized call with an ID was accepted. The case of 10 minutes was not run.
