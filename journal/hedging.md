# Hedging in the Go client

## Problem

The log does not notice a paused member, but a seventh of the calls go to it. With 0.1.2 they waited for the attempt timeout,
up to 1,100 ms, and open watches stayed silent.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to hedge | A high percentile of recent latency follows the slow member, which has a seventh of the samples. | 1.5 times the median plus 10 ms, for stale reads, default reads and writes apart. |
| How much | A rate limit would hedge into a store outage at that rate. | Only answers earn hedges: one for twenty, and twenty saved. |
| Which member | The lowest mean latency makes all clients choose one. A mean also hides a member that is paused a third of the time. | Round robin over the members that were late less than twice in eight calls, and later also less than 5 times in 64. |
| How a slow member returns | A fixed trial in 400 calls kept members out that were late by chance, and a paused one that was already out got no call that could move its streams. | Trials back off from 4 calls to 400. |
| A refusal of one copy | | It waits for the other copy, and becomes an unknown outcome if that has one. |

## What went wrong

The first version did not hedge calls with a `grpc.Peer` option, since two copies cannot write one variable. clientv3 adds that
option to every call, so nothing was hedged. The second copy now goes without it.

## Faults that a review found

| Fault | Fix |
|---|---|
| A recorded error of one copy (`lease not found`) waited for the paused copy, and a later refusal replaced it. | One classification of errors: final, unknown or refused. A final one ends the call. |
| A reset stream (`Internal`) was a definite failure, and a memory refusal after an unknown outcome was reported as such. | Both are unknown outcomes. |
| `no leader` became an unknown outcome, although the member refuses before it starts. | It is a refusal. |
| After an outage of the store all members had failed, and the one with the oldest failure got every call for 10 s. | Round robin among failed members, and a probe ends the exclusion. |
| At a high rate, the calls that a paused member holds exceed the 20 saved hedges. | A hedge away from a silent member is free. |
| Lists and read-only transactions were compared with point reads and with writes. | They have their own medians. |
| A new cluster at the same endpoints made stale reads wait for the old revision. | The revision belongs to a cluster ID. |

## Probes

A client without calls needs a signal of its own.

| Option | Result |
|---|---|
| HTTP/2 pings | gRPC allows one in 10 s, and they show no lag. |
| Progress requests on the watch | The application would see the answers, and keep-alive streams have none. |
| `Status` | It needs a token, passes admission, and has no zone. |
| A method of its own, sent on the balancer's connection | Chosen. It passes no interceptor, so clientv3 neither logs nor repeats it. Release 0.1 answers `Unimplemented`, which still shows that it runs. |

Only a member with streams is probed, and only after an interval without a message; every fifth interval it is also compared with one other member. The library's
interval is 1 s, because 4,000 idle clients at the proxy's 200 ms would send 20,000 probes a second. That cost was computed, not measured.

## What the VMs showed

Seven members at 1x, with `internal/dev/clientprobe`. Where there are two figures, the old and the new client ran at the same time on one machine, through one fault.
docs/go-client.md has the final figures. The changes were measured together, unless a row says otherwise.

| Finding | Cause | Change | Result |
|---|---|---|---|
| After four minutes, 90% of the watch events came from one member. | Two late stale reads, after 11 ms each, ended a member's streams, and nothing brought streams back. | Streams leave after 200 ms of silence, and spread by reservoir sampling. | The busiest of seven members had 19% before the first pause, and at most 36% between faults 30 s apart. The slowest event beside a pause rose from 179-192 to 322-328. |
| A member that was short of CPU kept 45% of its share. | It was late in about one call of ten, and four prompt ones cleared its record. | 5 late calls in 64 also count. | It got under 10% of its share. Read p99 88 to 84; beside a cap of 100 Mbit/s, 97 to 82. |
| With the two changes above, events were up to 616 ms late beside a pause, and 2,987 beside a stalled disk, which also lost 3 of 16 leases of 5 s. | A member that is skipped as slow gets no calls that could show silence, and the old rule had moved its streams by accident. | A slow member with streams is probed every 200 ms, and may lag by that much. | 342 and 755, and no lost lease. |
| That rule would let 4,000 clients send 80,000 probes a second to a cluster that is slow as a whole (computed). | | Twenty calls pay for each early check, and a slow majority gets none. | Tested on a fake clock. Of the final figures, those at 2x and those of network and disk caps include it. |
| In an outage of the store, stale reads had a p99 of 27-49 against the stock client's 12, and of 264-595 against 28 with five probes on four cores. | The client's CPU. Each write had three or more attempts, stale reads earned hedges for writes, and 2,000 waiting calls each set a timer every 50 ms. | Growing timers, which alone did not help (281 against 264). Then separate credits, and longer attempts after 32 failures in a row. | 8-28, against the stock client's 8-13. |
| A put beside a paused member took 308 ms once, on one machine. | Probably a late call without credit, which noticed only every 50 ms that its member had been found silent. | Silence wakes those calls, and needs only one hedge delay without a message. | On a fake clock, 185 to under 165. |
| In the final run at 2x, four calls through the proxy waited about 1 s when a zone returned. | Probably no credit: on the busy survivors, barely late calls take each hedge as it is earned. | A quarter of the credit is for calls that have waited 1.5 hedge delays. With half, the slowest put beside a pause rose to 170 on the fake clock. | Tested on a fake clock only: the figures in the manual precede it. |
| A test failed on a slow machine: a new stream went to a silent member. | The product. One missed probe gave a healthy member the same rank as one that was still silent. | A rank for members whose fault is known to last. | The tests also run on a fake clock now. |

Rebalancing ends a healthy stream, and `clientv3` resumes an idle watch at its old revision, which may be compacted. A progress request would advance that revision,
but every watcher of the application would get an empty response. So only young streams move, and those that already get progress notifications, as the proxy's do.
