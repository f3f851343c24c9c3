# Hedging in the Go client

## Problem

The log does not notice a paused member, but a seventh of the calls go to it. With 0.1.2 they waited for the attempt timeout,
up to 1,100 ms, and open watches stayed silent.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to hedge | A high percentile of recent latency follows the slow member, which has a seventh of the samples. | 1.5 times the median plus 10 ms, for stale reads, default reads and writes apart. |
| How much | A rate limit would hedge into a store outage at that rate. | Only answers earn hedges: one for twenty, and twenty saved. |
| Which member | The lowest mean latency makes all clients choose one. A mean also hides a member that is paused a third of the time. | Round robin over the members that were late less than twice in eight calls. |
| How a slow member returns | A fixed trial in 400 calls kept members out that were late by chance, and a paused one that was already out got no call that could move its streams. | Trials back off from 4 calls to 400. |
| A refusal of one copy | | It waits for the other copy, and becomes an unknown outcome if that has one. |

## What went wrong

The first version did not hedge calls with a `grpc.Peer` option, since two copies cannot write one variable. clientv3 adds that
option to every call, so nothing was hedged. The second copy now goes without it.

## Not built

Members do not tell clients their zone, so a hedge may stay in the zone of the first copy. A client that makes no calls does
not notice a silent member. Lock and Campaign are neither hedged nor repeated.
