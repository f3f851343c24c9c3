# 1.30 No write or default read succeeds on a store slower than about 2.7 s

Status: open

## Found by

An independent tester (a model) of the fix of [1.4](1.4-stale-survey.md), which causes this regression.

## How it showed

With 3.1-3.3 s for every store request, three members answered 0 of 51 default reads. Release 0.2 answered 54 of 78.
Writes fail too, and a starting member does not begin to serve.

## Cause

The tail check expires 3 s after the request that last saw the tail was sent. Polls are at least 250 ms apart, so above 2.75 s no response renews it in time.
The member then repeats its survey, claims nothing and releases no default read until the latency falls.

## Fix

None. Two attempts served on such a store, and each reopened 1.4: a limit that doubled at each rejected survey, and dating a 404 by its arrival.
With writes, the second still failed 31 of 136 calls, where 0.2 failed 20 of 158.
A 404 that took more than 3 s cannot exclude an entry that was committed and then deleted 3 s later. A fix needs other evidence, such as a survey after each slow response.

## Cost

None.

## Test

`TestStoreSlowerThanTailTimeoutStillServes` in `internal/log` is expected to fail. `TestStoreLatencyBelowTailTimeoutStillServes` passes the same workloads at 2.4-2.6 s.
