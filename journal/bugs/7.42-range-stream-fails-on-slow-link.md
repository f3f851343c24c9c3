# 7.42 On a slow link, the proxy ended RangeStream and Observe calls of healthy members

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

Over a client link of 10 or 20 Mbit/s, 0 of 27 `RangeStream` calls of 10 MB completed through the proxy, and all did directly. Beside large reads at 100 Mbit/s, three `Observe` callers were ended 7 times in 50 s. 0.2 fails the first case too.

## Cause

The proxy's probe of 200 ms waited behind the responses, so the member counted as silent. [7.8](7.8-proxy-slow-link-and-caller.md) had covered only watches.

## Fix

These streams cannot resume, so silence ends them only once the member has also missed a probe of 5 s. A member that is unready or lags still ends them.

An independent tester (a model) of the fix found two regressions in the first version:

- It ignored the content of that probe's response. An `Observe` therefore stayed open and silent on an unready member whose responses took 300 ms. That probe now also checks readiness and lag.
- A new `RangeStream` on a paused member missed its deadline of 5 s. One without a response now ends on a silent member after a third of its timeout. That rule at first covered `Observe` too, and ended one of an election without a leader.

## Cost

On a paused or cut-off member they end about 5 s later. A link that delays probes by over 5 s still ends them.
In the second case the caller gets `Unavailable` after 2 s instead of 0.4 s. A slow link can still end a `RangeStream` whose first response takes over a third of its timeout.

## Test

`TestServerStreamOutlastsLateProbesButNotSilence`. In the tester's cases on real processes (one run each), 29 of 29 `RangeStream` calls through the proxy complete, and no `Observe` ends before its deadline.
`TestServerStreamLeavesUnhealthyMemberWithLateProbes` and `TestUnansweredRangeStreamLeavesPausedMemberBeforeDeadline` cover the regressions. The tester's `Observe` ends after 3 s through the proxy, and after 6 s with the Go client and a delay of 1.3 s (one run each).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original RangeStream case passes, the test fails without the fix, and Observe on a paused member ends after 5.6 s. Regression: on an unready member whose responses are 300 ms late, Observe through the proxy is still open and silent after 60 s (2 of 2 runs; 0.4 s before).
- An Observe on an unready member with late probes ended after 3 s through the proxy and 6 s with the Go client, and a new RangeStream on a paused member after 2 s. The tests fail when the repairs are disabled.
