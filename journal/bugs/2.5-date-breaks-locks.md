# 2.5 A wrong clock or date made Lock and Campaign fail for good

Status: fixed

## Found by

An independent tester (a model) of coordination.

## How it showed

After one corrected jump of the store's date, or on a member whose clock was 15 minutes ahead, every stock Lock failed with an error about a request ID.

## Cause

The member stamped the put's ID with the maximum of its clock and log time. Apply compares it with the log's date, and log time stays ahead of that after a correction.

## Fix

The member tries its clock, then the log's date, and then no ID; each refusal has no effect. The last step covers a request floor or an evicted span that lies ahead of the date.
Without an ID, a put that times out is not withdrawn, as below feature version 3.

## Cost

One more round trip for each call on a member whose clock is wrong by more than 10 minutes.

## Test

`TestLockWorksAtAnyDate` in `internal/api`.
