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
