# 7.43 Through the proxy, one compacted watch ends the idle watches of its stream

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

A member paused, and a busy watch's key was written and compacted before the stream moved. An idle watch of that stream ended as compacted in 4 of 4 rounds.

## Cause

The fix of 7.4 ends the whole stream if a watch cannot resume. `clientv3` then resumes the others without the proxy's positions.

## Fix

For `clientv3`, which handles it, the proxy cancels only the compacted watch. Other clients still get the end of the stream. The idle watch then survived every round.

## Cost

None.

## Test

`TestCompactedWatchOfClientv3LeavesItsStreamOpen` in `internal/proxy`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The idle watch survived in 4 of 4 rounds through the proxy. In 8 moves with 20 idle and 20 compacted watches, every watch got the expected cancellation, or progress and event; the test fails without the fix.
