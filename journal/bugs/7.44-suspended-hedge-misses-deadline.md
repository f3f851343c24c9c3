# 7.44 A large read misses its deadline if its member slows or pauses within the response

Status: fixed, at the second attempt

## Found by

An independent tester (a model) of the fix for [7.38](7.38-hedged-large-read-times-out.md), which caused it.

## How it showed

The link of the answering member dropped from 100 to 30 Mbit/s within a read of 22 MB with a deadline of 5 s. 0 of 6 reads succeeded with the Go client, and 3 of 6 through the proxy. Before that fix, all 12 did.
With a pause within 12 MB at 400 Mbit/s and a deadline of 1 s, 0 of 6 succeeded, against 6 of 6.

## Cause

While a response arrives, the hedge waits until the member fails a probe, or for two thirds of the remaining time. The rest may be too short for another copy.

## Fix

The copies follow [the progress of the response](../response-progress.md).

## Failed attempt

The first one also read each response's size and progress from the HTTP/2 frames, and released the other copies once its connection's rate would miss the deadline. The two cases then passed 15 of 16 and 6 of 6 reads.
But an independent tester (a model) of it showed a regression without any fault: two concurrent reads of 18 and 4 MB at 50 Mbit/s failed 3 of 3 times, because a shared link looks like a slow member, and a released copy was never canceled.

## Cost

See that file.

## Test

`TestLargeResponseArrivesByDeadlineDespiteSlowMember` and `TestLargeResponseArrivesByDeadlineDespitePausedMember`. `TestLargeResponsesAreRequestedOnceWithoutFault` covers the regression.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The undone fix passed both original cases (12 of 12), but made the Go client miss 5 of 6 large reads beside concurrent ones, against none before.
