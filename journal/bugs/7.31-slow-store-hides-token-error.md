# 7.31 With a slow store, a writer with an expired token never logged in again

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A client was idle until its token expired, and store requests then took 1.1 s. Every put failed with `request timed out`: 21 of 21 of the Go client, and 7 of 7 of a stock client through the proxy.

## Cause

A member refuses a token only after a barrier, which took longer than the first attempt's timeout. That attempt then counted as one that may have applied, so the token error was hidden from `clientv3`.
The timeout follows the recent latency, but only successes counted for that.

## Fix

The Go client logs in itself ([7.27](7.27-write-with-old-token.md)). The proxy cannot, so it needs two more changes:

- If only the first attempt is undecided and still runs, the call waits for it. If all its copies are refused too, the caller gets the token error.
- A token error of a write counts as a latency sample if it exceeds the median, so the next write has a longer timeout.

## Cost

The wait takes up to one attempt timeout. If a later attempt has timed out too, that write still ends with an unknown outcome, and a following one causes the login.

## Test

`client/slowrefusal_test.go`. In the tester's case on real processes, 0 of 11 puts fail: one run of the Go client, and three through the proxy.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With a paused member, a killed member or a slow store, no put of the Go client failed, nor one through the proxy with a slow store (one run each). The fix's own test was not run.
- With tokens of 2 s, member faults and store requests of 0.7 to 1.5 s, 0 of 932 puts of a stock client through the proxy failed, and 3 of 719 timed out beside members of 0.2. None applied twice.
