# A limit on the GETs in flight

## Problem

A store that serves 50 requests a second and queues the rest never recovered ([1.54](bugs/1.54-store-that-queues.md)). The request budget falls with the latency, but polls, repeated GETs and identity checks have their own rates.
A fixed limit would cripple a healthy store, and one that follows the latency a store that is merely slow.

## Options

Simulated: three members on 50 requests a second and seven on 100, judged 40-80 s after the capacity fell.

| Option | Result |
|---|---|
| Surplus GETs wait, the newest first | No write committed, in the one seed that ran. The protocol counts the wait as the store's latency. |
| They fail with a plain error | 5 of 6 seeds recovered. The sixth had 69 lost writes and a median of 9.5 s. |
| They fail as throttled, which also slows the claims | 5 of 6 recovered in time. The limit began after 24 answers, when the queue was already 20 s long. |
| **The same, with samples of 4 answers** | 20 of 20, with a write p50 of 0.4-0.5 s and a p99 of 1.0-1.4 s |

## Telling a queue from a slow store

A queue that grows delays each answer more than the last. A step of the latency does that once, and a wide distribution not in order.
So the limit begins only after three samples in a row in which every latency exceeds all of the last sample but one by 100 ms, and only above 600 ms.

It starts at 4. It grows by a quarter while the latency is below 300 ms or near its lowest, and ends above 64. A store whose latency rises gradually for another reason is therefore limited for some seconds, and then no longer.

The limit covers a member's GETs of a log in one bucket. At first it covered tools too, and stalled `move` for seconds: 256 concurrent GETs make their own queue. Log stores have their own failover, and checkpoints their own controllers.

## Connections that are being opened

`net/http` dials for each request that finds no idle connection. A store that accepts slowly therefore has a full accept queue, mostly of connections whose requests have timed out.

A fixed limit on dials would slow the recovery after an outage, and a store that is merely slow. What sets this store apart is that its old connections answer while new ones do not.
So the limit begins when eight dials have no first byte, no later one has either, and a request that was sent after them has been answered: after them by 250 ms, and by twice its latency.
It then allows eight such dials, and one more each 500 ms. It ends 10 s after the last such answer, or after a second without any response.

| Option | Result |
|---|---|
| A surplus request waits for a connection until its deadline | Azurite passed once, but the deterministic test opened 3,682 connections, against 2,744 without a limit. Probably requests got the old connections just before their deadlines and closed them, which looked like an outage. |
| **It waits 250 ms, and then fails as throttled** | Under 300 connections in that test, and another client is served |

`TestFaultsOnRealStores/azurite` ran once each on three cores, beside the tests of `internal/log`. The counts include the connections of clients and peers.

| | Result | Connections opened | Overflows of the accept queue |
|---|---|---|---|
| Without the limit | Not finished after 200 s | 17,519 | 74,130 |
| With it | Passed in 124 s | 4,021 | 550 |

The queue still fills for a moment before the limit begins, and after a pause of the store. A store whose connections all answer over a second apart gets no limit.
