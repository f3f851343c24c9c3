# 7.39 One caller's unread RangeStream calls stalled the streamed reads of a proxy's other callers

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

One caller stopped reading 30 `RangeStream` calls of 30 MB, on three members with `--memory-mib 1024`. Another caller's `RangeStream` of one key missed its deadline of 5 s five times, and its `Snapshot` three times. 0.2 has no such stall.

## Cause

Each stream kept its part of the member's memory for streamed reads until the member reset it after 30 s, and all callers of a proxy have one share. [7.33](7.33-unread-observe-stalls-callers.md) had covered only `Observe`.

## Fix

Once a `RangeStream` or `Snapshot` has waited 1 s for its first response, the proxy ends the `RangeStream` calls of other connections that have been unread for 1 s, if there are at least two, and those connections' queued ones. They get `Unavailable`.

The first version ended streams on every member, so a wait for a paused member ended those of healthy ones. An independent tester (a model) of the fix found that. Only streams on the member of the waiting call count now.

## Cost

Such a caller must read again, also if the other one waited only for a slow store. A `Snapshot`, which needs the root role and may be a backup, is never ended: many unread ones still hold the share until the member resets them.
A steady reader that takes over 1 s for a chunk counts as one that does not read.

## Test

`TestUnreadRangeStreamsDoNotStallOtherCaller`, `TestUnreadRangeStreamsLastWhileNoOtherCallerWaits`. In the tester's case on real processes no call of the other caller fails (one run).
`TestUnreadRangeStreamsLastWhileOtherCallerWaitsForAnotherMember` covers the regression. In that case, 8 of 8 streams of healthy members complete (two runs).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes (the other caller waits at most 1.04 s), and its stall test fails without the fix. Together with 7.42, one paused member now makes the proxy end steadily read streams of healthy members (7 of 8; none of 5 before).
- With one member paused, 5 of 5 streams of healthy members completed. The test fails without the repair.
