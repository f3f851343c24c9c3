# 1.30 Writes and default reads fail on a store slower than about 2 s

Status: open

## Found by

An independent tester (a model) of the fix of [1.4](1.4-stale-survey.md), which causes this regression.

## How it showed

With 3.1-3.3 s for every store request, three members answered 0 of 51 default reads. Release 0.2 answered 54 of 78.
A starting member does not begin to serve on such a store.

Calls that three members answered / failed in the 60 s after a slowdown, with one reader and one writer each, on a loaded machine. Each pair is one run:

| Store latency | 0.2 | 0.3 |
|---|---|---|
| 1.4-1.6 s | 217 / 0 | 216 / 0 |
| 1.9-2.1 s | 167 / 0 | 159 / 0 |
| 2.4-2.6 s | 140 / 0 | 45 / 36, 30 / 42 |
| 1.5-3.5 s | 146 / 0 | 18 / 46, 46 / 33 |
| 2.7-2.9 s | Not run | 6 / 48 |
| 3.1-3.3 s | 138 / 20 (in 100 s) | 0 / 54 |

## Cause

The tail check expires 3 s after the request that last saw the tail was sent. Polls are at least 250 ms apart, so above 2.75 s no response renews it in time.
Above 2 s, a second without a poll that finds a vacant position suffices.
The member then claims nothing and releases no default read until it accepts a survey, which takes several round trips.

## Fix

None. Two attempts served on such a store, and each reopened 1.4: a limit that doubled at each rejected survey, and dating a 404 by its arrival.
With writes, the second still failed 31 of 136 calls, where 0.2 failed 20 of 158.
A 404 that took more than 3 s cannot exclude an entry that was committed and then deleted 3 s later. A fix needs other evidence, such as a survey after each slow response.

## Cost

None.

## Test

`TestStoreSlowerThanTailTimeoutStillServes` in `internal/log` is expected to fail. `TestStoreLatencyBelowTailTimeoutStillServes` passes the same light workloads at 2.4-2.6 s.

## Independent check

An independent tester (a model) of the fix of 1.4 ran members without peer links on a store at 0.8-1.0 s, with a stall of 2 s every 10 s.
52% of the default reads failed, against 0.4% in 0.2. With peer links, no call failed.
