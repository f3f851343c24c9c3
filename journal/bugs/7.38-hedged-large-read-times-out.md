# 7.38 Hedges and retries made a large read time out

Status: open; fixed except on links that delay probes by over the probe interval, where a further attempt failed

## Found by

An independent tester (a model) of the clients.

## How it showed

A range of 30 MB with a deadline of 5 s, over a client link of 100 Mbit/s, took 2.7 to 3.2 s with a stock client. It timed out 5 of 5 times with the Go client, and through the proxy. The proxy of 0.2 does the same.

## Cause

Neither the hedge nor the attempt timeout knew that the response was arriving, so up to four copies shared the link.

## Fix

Once one copy has its response header, the call's further copies wait, and one whose header arrives later is canceled. They run once the first one fails, its member is unhealthy, or it has used two thirds of its remaining time. The same holds for writes with a large response.

An independent tester (a model) of the fix found what remains. At 20 Mbit/s the proxy's probe of 200 ms waits behind the response, so the member counts as unhealthy and the other copies run: 0 of 8 reads of 7 MB met a deadline of 5 s. With `--probe-interval 1s`, 4 of 4 did.
Waiting for a slower probe would worsen [7.44](7.44-suspended-hedge-misses-deadline.md), whose file has a failed attempt at both.

## Cost

A member that pauses within a response delays that call by about two probe intervals (2 s), unless other calls find it silent first, instead of by the hedge delay. One that sends slowly but passes probes leaves another member only the last third of the deadline.
Each hedged call has one more timer, and the connection has a gRPC stats handler (not timed).
Without a deadline, the Go client still cancels an attempt at its timeout, which doubles until the response fits.

## Test

`TestLargeResponseArrivesByDeadline`, `TestLargeResponseOfWriteArrivesByDeadline`, `TestWriteHasUnknownOutcomeIfItsSuspendedCopyIsRefused`. In the tester's case on real processes, 10 of 10 reads succeed, and each transfers the response about once.
`TestLargeResponseArrivesByDeadlineWhileItDelaysProbes` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes (10 of 10), as do 24 calls of 8 MB whose member was paused, cut off, killed or slowed within the response, with each write applied once; the two deadline tests fail without the fix. The timeout remains through the proxy at 20 Mbit/s (0 of 8), and with one slow member 9 of 12 reads of 22 MB now miss a deadline that all met before.
- Through the proxy, the largest of two or three concurrent reads (20 to 22 MB in all, 50 Mbit/s) missed its deadline of 5 s in 5 of 6 rounds. The stock client missed none.
