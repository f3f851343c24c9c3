# 7.44 A large read misses its deadline if its member slows or pauses within the response

Status: fixed

## Found by

An independent tester (a model) of the fix for [7.38](7.38-hedged-large-read-times-out.md), which caused it.

## How it showed

The link of the answering member dropped from 100 to 30 Mbit/s within a read of 22 MB with a deadline of 5 s. 0 of 6 reads succeeded with the Go client, and 3 of 6 through the proxy. Before that fix, all 12 did.
With a pause within 12 MB at 400 Mbit/s and a deadline of 1 s, 0 of 6 succeeded, against 6 of 6.

## Cause

While a response arrives, the hedge waits until the member fails a probe, or for two thirds of the remaining time. The rest may be too short for another copy.

## Fix

gRPC reports no progress within a message, so the client reads the response's size and progress from the HTTP/2 frames of the connection.
It measures the rate over a fifth of the time until the deadline, within 0.1 to 1 s. The other copies run once the response would miss the deadline at that rate.

## Cost

The hedge starts up to two such intervals after the fault, so a deadline without room for them and for another copy is still missed.
The measurement is per connection, so it is inexact while several large responses share one. A caller that dials with a `credentials.Bundle` has none, and keeps the earlier behavior.
Each read of a connection takes one more mutex and scans the frame headers (not timed).

## Test

`TestLargeResponseArrivesByDeadlineDespiteSlowMember`, `TestLargeResponseArrivesByDeadlineDespitePausedMember`, `TestResponseMeterFollowsFramesAcrossReads`.
In the tester's cases on real processes, 6 of 6 calls succeed with the pause, and 15 of 16 with the slow link, in 3.2 to 4.1 s.
The one miss was through the proxy on an overloaded machine. Another member had sent the whole response by the deadline; the cause of the delay was not established.
