# 7.38 Hedges and retries made a large read time out

Status: fixed, except for a Go client with several proxies

## Found by

An independent tester (a model) of the clients.

## How it showed

A range of 30 MB with a deadline of 5 s, over a client link of 100 Mbit/s, took 2.7 to 3.2 s with a stock client. It timed out 5 of 5 times with the Go client, and through the proxy. The proxy of 0.2 does the same.

## Cause

Neither the hedge nor the attempt timeout knew that the response was arriving, so up to four copies shared the link.

## Fix

Once one copy has its response header, the call's further copies wait, and one whose header arrives later is canceled. The same holds for writes with a large response.

In the first version they ran once the member failed a probe, or after two thirds of the remaining time. At 20 Mbit/s the proxy's probe of 200 ms waits behind the response, so 0 of 8 reads of 7 MB met a deadline of 5 s. It also caused [7.44](7.44-suspended-hedge-misses-deadline.md).
They now follow [the progress of the response](../response-progress.md).

A proxy sends its header only after it has the whole response, so a Go client's further attempts made it request more copies. The client now makes none while it waits for a proxy that is its only endpoint.
With several proxies it still does, because it cannot tell a long transfer from a proxy that has lost its members. A header that the proxy sends early could tell it that, and was not tried.

## Cost

See that file.

## Test

`TestLargeResponseArrivesByDeadline`, `TestLargeResponseArrivesByDeadlineWhileItDelaysProbes`, `TestLargeResponsesAreRequestedOnceWithoutFault`, `TestLargeResponseOfWriteArrivesByDeadline`, `TestWriteHasUnknownOutcomeIfItsSuspendedCopyIsRefused`.
The part of `TestSlowCallIsSentOnceToProxies` with two proxies is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes (10 of 10), as do 24 calls of 8 MB whose member was paused, cut off, killed or slowed within the response, with each write applied once; the two deadline tests fail without the fix. The timeout remains through the proxy at 20 Mbit/s (0 of 8), and with one slow member 9 of 12 reads of 22 MB now miss a deadline that all met before.
- Through the proxy, the largest of two or three concurrent reads (20 to 22 MB in all, 50 Mbit/s) missed its deadline of 5 s in 5 of 6 rounds. The stock client missed none.
