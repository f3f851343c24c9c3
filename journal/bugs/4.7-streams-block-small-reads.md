# 4.7 Range streams blocked other clients' small reads

Status: fixed

## Found by

Independent testers (models) of access control and of client histories.

## How it showed

RangeStreams that were read slowly, waited for the store in an outage, or sent no request at all made small reads and Lock calls of other clients wait.

## Cause

A stream reserved 4 MiB of response memory before its request, barrier and authorization, and streams together could take the whole pool. `Snapshot` did the same with up to half of the pool.

## Fix

Both calls reserve after their barrier and authorization. They first take their size from a second account, whose pool is half of the response memory and
has the same shares for connections and hosts. While another connection waits for that pool, a stream that is not read is reset after 2 s.

Reserving only while half of the pool is free was rejected: large unary reads could then keep a backup waiting forever.

## Cost

Half as many streams run at once; the others wait.

## Test

`TestStreamsHoldNoResponseMemoryBeforeTheyRead` and `TestStreamedReadsLeaveMemoryToOtherReads` in `internal/api`.

## Independent check

An independent tester (a model) of the fix read 60 sorted streams of 15 MiB slowly, and a small read waited 15 s: such a stream holds its whole response, as a unary Range does.
Every read above 2 MiB now leaves an eighth of the pool free (`TestLargeReadsLeaveMemoryToSmallOnes`). That alone changed nothing, because the stream kept its reservation
beside the charge for its encoded response. It now releases it after the encoding (`TestUnreadSortedStreamHoldsOnlyItsEncodedResponse`).

A second tester found that the largest reservation, three quarters of the pool, then waited for seven eighths, so six slow streams delayed a Range of 18 MiB.
A reservation and its headroom are now at most three quarters together (`TestLargestReadRunsBesideAQuarterOfThePool`).
