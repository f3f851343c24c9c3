# 1.52 A member that missed a move served stale reads from the deleted prefix

Status: fixed

## Found by

An independent tester (a model) of `tailrace move`, in 6 of 6 runs.

## How it showed

A member was paused or cut off during a move, and returned after the old prefix was deleted. For 1-2 s its default reads missed writes that the new prefix had acknowledged.

## Cause

Its scan of the log found nothing, which looks like a log that has not grown, and a 404 then proved each barrier. Only entries and claims waited for a check of `cluster.json`.
Before moves existed, a deleted prefix had no later writes to miss.

## Fix

A scan counts only after a check of `cluster.json` that was sent after its listing, and after its reads if they missed an entry. A check beside the listing would not do, because the deletion can fall between the two.
A recent check for every 404 would double the GETs of an idle member, and stop reads on a slow store.

## Cost

Up to one more round trip in each scan, so at a start and after an outage. A seal that is deleted within 3 s of its creation is still within the limit of [1.4](1.4-stale-survey.md).

## Test

`TestMemberThatReturnsToDeletedPrefixReleasesNoRead`, `TestMemberThatMissesMoveAndDeletionServesNoStaleRead` on processes, and `BUG_CHECK_IDENTITY_BEFORE_LISTING` in `model/tail.pml`. Both tests fail without the fix.
