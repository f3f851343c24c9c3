# 7.18 With a slow store, puts timed out only through the proxy

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

With 2.1 s for each store request and a deadline of 5 s, 6 or 7 of 8 puts timed out, against at most 2 without the proxy.

## Cause

Attempts were canceled after 1 s and 2 s, and the third had only 2 s left.

## Fix

The first attempt gets at least twice the recent latency. An attempt gets all the remaining time if a further one would be no longer.
If the call has a deadline, its first attempt also goes on after its timeout, beside the later ones. The first success or recorded error of any of them counts.

## Cost

A call that has waited for over `AttemptTimeout` has one more attempt in flight. Once the client has noticed an outage, that takes eight times as long.
Each KV or Lease call with a deadline has one more timer in the client (not timed).

## Test

`TestAttemptTimeoutFollowsSlowStore`, `TestPutSucceedsWithLatencyJustBelowItsDeadline`, `TestCallTakesFirstFinalOutcomeOfOverlappingAttempts`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With store requests of 1.2 to 2.1 s, 144 puts through the Go client and the proxy succeeded and applied once, as they also did before the change. Two of the tests fail without the fix.
