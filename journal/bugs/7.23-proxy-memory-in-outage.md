# 7.23 The proxy's memory had no bound in an outage

Status: fixed

## Found by

A lead from [the proxy's journal](../proxy.md), confirmed by a developer (a model) on real processes.

## How it showed

With the store cut off, 1,000 puts of 1 KiB a second took the proxy to 917 MiB in 20 s, and still rising.

## Cause

Members refuse what they cannot hold, but the proxy repeats those calls, and each takes about 45 KiB while it waits.

## Fix

A call counts against 512 MiB once it has waited for 2 s, so bursts of prompt calls do not. A connection gets `too many requests` while its calls hold as much as is still free.
Serializable ranges have a second such limit. The same load now levels off at 360 MiB.

## Cost

One timer and one mutex for each call (not timed). One connection can have about 5,000 small calls waiting for over 2 s. The calls of the last 2 s, streams, logins, Lock and Campaign are not counted.

## Test

`TestCallsAreRefusedWhileTooManyAreOverdue`, `TestOverdueCallsOfOneCallerLeaveRoomForOthers`.

## Independent check

An independent tester (a model) of the fix sent 600 concurrent puts of 1 MB on one connection. All were admitted before any was overdue, and the proxy then refused other connections too.
One connection now counts for at most half of the limit (`TestBurstOfOneCallerLeavesRoomForOthers`). Two such bursts at once still exhaust it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Regression: 600 concurrent puts of 1 MB on one connection made the proxy refuse another's calls. The memory bound was not measured again.
- Beside a burst of 600 puts of 1 MB, no call of another connection was refused.
