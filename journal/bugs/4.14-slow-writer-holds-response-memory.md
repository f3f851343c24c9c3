# 4.14 A slow client's writes blocked the reads of others

Status: partly fixed; an attempt at the rest failed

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
Another found the same with one connection to a member of 256 MiB, and a regression: delivered responses counted too, so beside a connection's own reads its small writes queued behind them for 30 s, and were refused.

Only unsent responses now count, and no write waits until those of all connections take an eighth of the pool. From then on, while half of the pool is used, a write that is known to return a value above 64 KiB reserves at once.
Writes have their own turn. Without the threshold of an eighth, puts of 300 KB with `prev_kv` took up to 11 s beside their connection's reads, and with it 3 s, as before the first fix.

| Case | Slowest call |
|---|---|
| A read beside 20 slow connections | 0.12 s |
| A read beside 40 that never read | 0.08 s |
| A read beside one, at 256 MiB (two runs) | 0.38 s |
| A put of 10 KB beside its connection's reads | 0.34 s |

Writes that return large ranges were not run. The tests are `TestWritesOfManySlowConnectionsLeaveMemoryToOtherHosts` and `TestDeliveredWriteResponsesDelayNoWrite`.

A third tester still blocked a read for 22 s with one connection to a member of 256 MiB, in 2 of 7 runs. Writes that are proposed before the first unsent response reserve nothing, as the expected failure `TestFirstBurstOfASlowConnectionsWritesLeavesMemoryToOtherHosts` shows.
An attempt counted a write's estimated response as unsent from its proposal on. The read was then blocked in 2 of 5 runs, against 1 of 5 without it, so it was undone. The cause may thus be another one.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes, but 20,000 calls of one connection still blocked other clients of a member of 256 MiB in 2 of 3 runs. The fix caused a regression: a connection's reads delayed its small writes with `prev_kv` for 30 s, which were then refused.
- The cases of 20 slow connections, of writes that return ranges and of writes beside reads passed. One slow connection still blocked a member of 256 MiB for 22 s in 2 of 7 runs.
