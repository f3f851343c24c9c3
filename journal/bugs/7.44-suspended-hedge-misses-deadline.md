# 7.44 A large read misses its deadline if its member slows or pauses within the response

Status: open; an attempt failed and was undone

## Found by

An independent tester (a model) of the fix for [7.38](7.38-hedged-large-read-times-out.md), which caused it.

## How it showed

The link of the answering member dropped from 100 to 30 Mbit/s within a read of 22 MB with a deadline of 5 s. 0 of 6 reads succeeded with the Go client, and 3 of 6 through the proxy. Before that fix, all 12 did.
With a pause within 12 MB at 400 Mbit/s and a deadline of 1 s, 0 of 6 succeeded, against 6 of 6.

## Cause

While a response arrives, the hedge waits until the member fails a probe, or for two thirds of the remaining time. The rest may be too short for another copy.

## Fix

None. The client cannot tell a member's slow link from its own, and gRPC reports no progress within a message.
An attempt read each response's size and progress from the HTTP/2 frames, and released the other copies once its rate would miss the deadline. The two cases then passed 15 of 16 and 6 of 6 reads, and that of 7.38 passed 4 of 4.
But an independent tester (a model) of it showed a regression without any fault: two concurrent reads of 18 and 4 MB at 50 Mbit/s failed 3 of 3 times, because a shared link looks like a slow member. It also wrapped every connection through a deprecated option of gRPC, so all of it was undone.
The fix for 7.38 stays, because that bug is worse: it needs no fault, and fails every such read.

## Cost

The caller must read again, or allow over three times the transfer time.

## Test

`TestLargeResponseArrivesByDeadlineDespiteSlowMember` is expected to fail. Its read succeeds without the fix for 7.38.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The undone fix passed both original cases (12 of 12), but made the Go client miss 5 of 6 large reads beside concurrent ones, against none before.
