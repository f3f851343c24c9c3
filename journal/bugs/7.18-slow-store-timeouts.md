# With a slow store, puts timed out only through the proxy

Status: partly fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

With 2.1 s for each store request and a deadline of 5 s, 6 or 7 of 8 puts timed out, against at most 2 without the proxy.

## Cause

Attempts were canceled after 1 s and 2 s, and the third had only 2 s left.

## Fix

The first attempt gets at least twice the recent latency. An attempt gets all the remaining time if a further one would be no longer.
Until two slow calls have succeeded, the first attempt still costs 1 s of the deadline. Keeping it running beside the next one would close that. It was not tried, because it multiplies the calls in flight during an outage.

## Cost

None measured.

## Test

`TestAttemptTimeoutFollowsSlowStore`. `TestPutSucceedsWithLatencyJustBelowItsDeadline` is expected to fail.
