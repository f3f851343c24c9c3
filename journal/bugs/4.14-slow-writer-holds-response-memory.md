# 4.14 A slow client's writes blocked the reads of others

Status: fixed

## Found by

An independent tester (a model) of the API.

## How it showed

A client sent 2,000 concurrent transactions that each returned 1 MiB, over a link of 12 MB/s. Other clients' range reads, locks and watches from history waited for 40 s.

## Cause

The response to a write is charged without a share, because it exists before its size is known. One connection thus held 1.5 times the memory for responses.

## Fix

Once responses to writes have taken a connection 2 MiB beyond its share, its further writes that return values reserve memory as reads do, before they are proposed. Reserving for every such write was rejected: it would hold memory through each round trip to the store.
In the tester's case the connection then held at most 87 MB instead of 327 MB, and the slowest read of another client took 0.1 s.

Writes that are in the log by then still overshoot the share. Admission paces them, and calls are reset at 1.5 times the pool as before.

## Cost

Such a write waits for up to 30 s, and then gets `too many requests`. Every write that returns values reads and sets a counter of its connection.

## Test

`TestWritesThatReturnValuesWaitForTheirConnectionsShare` in `internal/api`.

## Independent check

An independent tester (a model) of the API still blocked reads for 11-18 s with the same writes over 10 to 40 connections, each of which overshot its share.
While more than half of the pool is used, a write that is known to return a value above 64 KiB now reserves at once. So does any write that returns values, after 2 MiB of large responses on its connection.
The slowest read then took 0.2 s beside 20 slow connections, and 0.1 s beside 40 that never read (one run each). Writes that return large ranges were not run. `TestWritesOfManySlowConnectionsLeaveMemoryToOtherHosts` shows it.
