# One admission controller

## Problem

0.1.2 had five rules ([overload.md](overload.md)): a count of calls, a rate of calls, a rate of KV writes, a limit of 100 unapplied positions in
`replica`, and the log's intake of 64 MiB. All refused at once, and stock clients do not retry a refused write. Their floors, 4,000 calls and 200 writes
a second, came from the reference load. Lock puts and lease grants took a second write path that bypassed the write rate.

On seven VMs at 1x with TLS, the loss of a zone gave the four survivors 1,700 connections and 107,000 watches. Their existing clients waited up to 2.7 s,
and 2,500 calls were refused.

## Design

A call passes a gate for each resource that it needs. Each gate is a limit with a queue in front, and the queue exists only under contention.

| Decision | Alternatives |
|---|---|
| Self-clocked fair queueing on two levels, client and connection | A token bucket for each client needs state for idle clients and a rate to configure. Deficit round robin makes a light client wait for a round of 4,000 heavy ones. Neither was built |
| Large costs are paid in installments of 16 operations | A bucket that goes into debt for a 1 MiB write or a 20 MB range stops every client until it is repaid |
| A read's cost is known afterwards, and queues as a waiter without a call | A debt in the flow's tag only reorders. It does not slow a client while nobody else waits |
| A wait of 4 s, and of 0.1 s on a connection that was refused | One limit either refuses bursts or leaves every answer seconds late in a lasting overload. A switch for the whole member lets one flood cause refusals for a bulk loader |
| Most connections being refused shortens all waits | Without it, connections just above their share kept queues of seconds (test bed, probe p50 2.4 s) |
| Floors are a share of a measured capacity | With no floor, a delay that calls do not cause drives the rate to zero |
| Handshakes and watch creations start at an eighth of the processors and rise | A limit that waits for a delay starts after the burst has done its harm. A semaphore around a handshake is held across the client's round trip |

## What failed

### A short target delay on the processors halved the throughput

The first version (cecd349) aimed at an input delay of 10 ms, with a floor of half the capacity and 20,000 slots. Test bed, a member with two cores, 571
connections, 20 MB, almost only reads, one run each. Both versions sustain about 72,000 reads a second.

| Offered reads/s | Old rules: answered, p99 | First version: answered, p99 |
|---|---|---|
| 72,000 | 71,900, 139 ms, 1.81 cores | 72,400, 128 ms, 1.62 cores |
| 112,000 | 99,100, 418 ms | 60,500, 2,687 ms |
| 144,000 | 128,700, 303 ms | 52,200, 2,228 ms |

The wrong guess was that a refusal is cheap. Reading, parsing and writing are most of a small read, and their cost falls with the size of the batches, so
throughput *rises* with the delay. Also, a call takes 200 ms there, so 20,000 slots allow 100,000 calls a second, and slots stayed empty while the
dispatcher waited for a processor. Three changes followed, which were not measured apart:

- The target is 50 ms, and up to 200 ms with a floor of 90% while the demand does not yield or most connections wait.
- Arriving calls run the dispatcher too.
- The number of slots follows the memory.

That was not enough. The next runs had the same setting, but on a shared machine at a load average near 20, one run each, so they show only large effects.

| Version | Offered reads/s | Answered | p99 in ms | Notes |
|---|---|---|---|---|
| Old rules | 112,000 | 110,800 | 336 | 3% refused |
| With the three changes | 112,000 | 38,400 | timeouts | No refusal, because clients canceled first. Renewals failed. Two later runs never started the limit, and answered all |
| A limit only after 3 s above 200 ms | 112,000; 160,000 | 112,300; 146,200 | 238; 5,177 | The limit never started. 17 renewals failed at 160,000 |
| The same after 1.5 s above 100 ms | 112,000; 150,000 | 112,300; 100,300 | 324; 4,653 | The same. The probe of the input delay does not see the backlog of admitted calls |
| Kept: after 0.8 s above 100 ms; 20,000 slots and waits of 0.1 s after 3 s of saturation | 144,000 | 73,700 | 786 | Refusal p99 565 ms, renewal p99 696 ms, none failed |
| The same, measured from 6 s after the start instead of 8 | 112,000; 144,000 | 105,400; 124,400 | 496; 3,473 | Includes the backlog of the onset |

So a long queue at the gate feeds itself: it takes the processor time that it waits for. The kept version stays bounded, but on saturated processors it is
**worse than the old rules**, which refused at once at 20,000 calls in flight. Refusing on arrival in that state, without the queue, is the next thing to try.

### A rate cannot follow apply

Under a bulk load on a shared machine, apply's throughput moved between 60,000 and 200,000 operations a second within seconds. In a model with a
capacity that changes threefold every 0.5 s and 60 ms to commit, a light writer beside a closed-loop one saw:

| Limit | p50 / p99 in ms | Use of the capacity |
|---|---|---|
| The rate estimator | 179 / 701 | 93% |
| The same with 12 combinations of drain time, window and lower bound | 126-184 / 606-748 | 89-97% |
| A window on the cost in flight (kept) | 92 / 210 | 94% |

Growing the window from what was in flight, not from its size, doubled it within 200 ms after an overshoot. Shrinking it while the gate was closed left it near zero after a stall.

### Half an equal share is too little for steady writers

When a member was short of CPU, its apply was late although nobody wrote more. The window then held its writers to the guaranteed half, which removed nothing,
and fair queueing put the whole wait on the busiest connection: the probe's write p99 was 2.9 s against 0.7 s for its reads (test bed on a loaded machine, one run).
The member's usual rate is now guaranteed too. In the model, with apply 150 ms late, the p99 went from 2.6 s to under 235 ms.

### The log's intake was a second queue

It is first in, first out, and holds 32 positions' worth. Renewals and light writes waited behind a bulk writer there without any delay of apply. `log_space` keeps it at one batch.

## Open

[isolation.md](isolation.md) continues with the first two points, and with the refusal on arrival. [priority.md](priority.md) orders writes, reads and events.

- **The cost of tolerating bursts.** On a link capped at 1/1.7 of the demand, over 18 s from the start, admitted reads had a p50 / p99 of 1,098 / 4,391 ms against 279 / 655 in 0.1.2,
  at the same rate (loaded machine). The wait needs about 10 s to reach the first refusal. Refusing once a queue has grown for 5 s was not tried, because the loss of a zone may look the same.
- **Beside a bulk writer** (`BenchmarkNoisyClient`, load average 20-60), a light writer had no error, and a p99 of 270-910 ms against 97 alone. It has not run on a quiet machine.
- **The survivors of a zone.** With the first version on the VMs, no call was refused, and each survivor delayed about 2,500 handshakes and 16,000 watch
  creations. The probe's p99 over 5 s was still 2.7 s after the kill and about 780 ms at three of seven graceful restarts, and one generator had 331 timeouts.
  The cause is unknown, and the later changes were not run there. Candidates are the tunnel at 1.75x, the case above, and the catch-up of resumed watches.
- **Each member sees only its own apply.** A member whose apply is momentarily slower than its peers' suffers from their writers. Sharing the delay would let one slow member limit the cluster.
- **Far above the processors' capacity**, parsing and refusing take all of them. One starved core that was offered several times its capacity answered 6,800 reads a second
  (before the last two of the three changes) against the old rules' 15,800, and lost its peer links. Only reading less input would help, and that delays renewals too.
