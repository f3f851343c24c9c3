# A retry budget for writes in the Go client and the proxy

## Problem

An independent check (10.42) gave each member one interface for peers, store and clients; earlier test beds gave clients a link of their own.
Five members on 20 Mbit/s carried 0.7 MB/s, and were offered 5 MB/s for 15 s. The Go client and the proxy sent each refused or late write up to eight times.
Those copies filled the members' downlinks, and renewals waited behind them. Stock clients, which do not repeat, were unaffected.

## Options

| Option | Result |
|---|---|
| Return every refusal, as stock clients do | Not built. A loader would fail at the first short overload. |
| A queue of repetitions with a congestion window | Not built. The release of a lock would wait behind bulk data, and one caller of a proxy behind another. |
| gRPC's retry throttling, which counts calls | Not built. The links carry bytes, and it fails the call when it is empty. |
| A token bucket of 256 KiB, refilled at 32 KiB/s and by successes | It fixed 40 clients. The checker then spread the load over 300, none of which ever emptied its bucket: 0.1 MB/s again, 131 closed channels and 5 lost leases. |
| Credit that only recent successes earn, and probes at a growing interval | Chosen. Its size follows the client's rate, so the fleet's total follows the cluster's. |

A write that succeeds at once earns a tenth of its size. With that alone, a backlog of 1,000 writes would need thousands of successes to drain, so a repetition that succeeds earns twice its size.
Repetitions therefore grow only while more than half of them succeed. Waiting for credit is not an attempt.

With 600 clients, or 300 with values of 200 KB, the probes alone gave each call three copies in 5 s: 0.2 MB/s, and up to 5 lost leases. So the first interval grows with the size of the write.

A timeout needs credit only within 5 s of a refusal. A member queues a write for up to 2 s, which exceeds the first attempt's timeout; but the failover from a dead member must not wait.

## Results

One run each, at a load average of 140-330 on 32 cores, with 40 renewed leases.

| | Committed in the burst, MB/s | Leases lost | Closed channels | Normal after the burst |
|---|---|---|---|---|
| Stock client | 1.3-1.6 | 0 | 0 | 2 s |
| Go client, 16 KB writes, before | 0.1 | 4 | 19 | 25 s |
| The same, after | 1.2-1.3 | 0 | 0 | 6 s |
| 300 Go clients with 300 leases, after | 0.6-1.3 | 0 | 0 | 10-15 s, with a later outlier |
| Proxy, 6 KB writes, before | 0.5 | 5 | 13 | 11 s |
| The same, after | 0.9-1.2 | 0 | 0 | 8 s |

Recovery still exceeds 5 s, because the waiting writes are real demand until their deadline, which was 5 s here.
Each caller of a proxy has its own budget ([15.2](bugs/15.2-refusal-disables-all-hedges.md)).
