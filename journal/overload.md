# Overload

[admission.md](admission.md) describes the controller that replaced these limits. It kept their estimator and the signal of the link.

## Problem

At twice its capacity a member must refuse promptly, renew leases, and recover within 5 s. Admission limited only the
calls in flight, by a constant and by the delay of input. It missed three cases ([capacity.md](capacity.md),
[grpc-cost.md](grpc-cost.md)):

- On a saturated link, responses queued in sockets and in the network. Renewals took 2.7-4.2 s.
- On a saturated CPU, successful reads fell to a small part of the capacity.
- 100 unlimited ranges filled the link's queue, and raised the p99 of others to 176-254 ms.

## Method

One member with a store at 20-80 ms, and `tailrace bench`, in network namespaces. A router with one interface
carries both directions through one `tc tbf` queue, with an MTU of 60,000 and BBR, like the VMs' tunnel. The store is
not behind that queue. "Old" is 5fa9138, and runs alternate. Other work kept the 32 cores at a load average of 35-160.

```sh
tailrace bench --keys 20000 --clients 1000 --leases 1000 --watches 10000 --read-rate 6000 --write-rate 600 \
    --event-rate 3000 --warm-up 2s --duration 17s --burst-at 2s --burst-duration 8s --burst-factor 4
```

| Link | `tc` | The burst is about |
|---|---|---|
| Long queue | `tbf rate 280mbit latency 3s` | 1.5 times its capacity |
| Short queue | `tbf rate 280mbit latency 50ms` | the same |
| Packet limit | `stab overhead 2500 tbf rate 1400mbit latency 300ms` | twice its capacity without batches |

## Results

Ranges span three runs. Reads are the successful ones in the last 6 s of the burst. Recovery ends with the last slow second
that follows the burst. Latencies cover the whole run, in milliseconds.

| Link | | Reads/s | Renewal p99 | Refusal p50 / p99 | Timeouts | Recovery |
|---|---|---|---|---|---|---|
| Long queue | old | 17,400-17,700 | 3,211-3,342 | no refusals | 45-111 | 4-5 s |
| | new | 12,600-14,100 | 459-508 | 238-311 / 500-795 | 0 | 1-2 s |
| Short queue | old | 15,500-15,800 | 4,850-5,636 | no refusals | 41,000 | over 7 s |
| | new | 15,600-16,100 | 795-885 | 311-332 / 967-1,556 | 0-116 | 2-3 s |
| Packet limit | old | 20,800-21,400 | 3,015-3,080 | no refusals | 122-226 | 2 s |
| | new | 18,000-20,300 | 508-623 | 397-442 / 655-770 | 0 | 2 s |

An earlier series had too little CPU, and the generator lagged in most runs. There the new renewal p99 was 369-1,704 and the
old 438-4,915, and with the packet limit the old version was better in one pair.

The next two loads come from a throwaway generator of raw frames on 500 connections, because `bench` saturates first.

| Load | | Successes/s | Their p99 | Refusal p99 |
|---|---|---|---|---|
| 200,000 cached reads/s on GOMAXPROCS=1, which serves about 100,000 | old | 8,500-13,200 | 327-4,031 | 126-1,062 |
| | new | 55,900-72,900 | 708-2,592 | 232-1,961 |
| 2,800 transactions/s of 100 puts, of which apply serves about 1,500 | old | 1,180-1,670 | 2,155-2,670 | 4-7 |
| | new | 1,360-1,590 | 1,249-2,156 | 13-61 |

The reads are from the series with too little CPU. In that series the transactions' p99 was 3,110-5,532 for old and 1,435-6,062 for new.

Two checks of false refusals, one run each:

- At 2.3 times the base load, about 90% of the long-queue link, nothing was refused and the read p99 was 127 ms.
- A host with 1,000 connections behind 6 Mbit/s waited 1 s for each read. A second host with 20 connections had no refusal, and a p99 of 52 ms.

At the CPU's limit (100,000 reads/s, one run) the new version refused 13% and the old 3%, both with a p99 near 400 ms.

## Decisions

### The link's delay is the time until TCP acknowledges a write

Every 50 ms the member notes the unacknowledged bytes of up to 48 sockets, and later checks which are still unacknowledged.
Each client host has one vote. These options were rejected without a run:

| Signal | Why not |
|---|---|
| Unsent bytes of the member | One client that does not read raises them, and data in the link's queue is not among them |
| The kernel's smoothed round trip | It averages eight packets, which is seconds on a quiet connection, and omits retransmissions |
| `TCP_NOTSENT_LOWAT` | With thousands of small connections the queue is in the link, not in one socket |

### A rate that follows the bottleneck's throughput

A count of calls in flight cannot limit what has already left the member, so the limits are token buckets.

| Controller | In a model of one queue at twice its capacity |
|---|---|
| Multiply by 0.88 while delayed, otherwise by 1.03 | Oscillates, with delays up to 670 ms. It did so on the link too |
| Proportional-integral on the delay | Oscillates between 5,000 and 35,000 calls/s around a capacity of 20,000 |
| Measure throughput and backlog from the history of admissions (kept) | Settles at the capacity in about 3 s, with a delay of 200 ms |

The delay is the age of the oldest waiting call. It goes on rising after the rate is low enough, which misled the first two.
The target delay grows with the refused share, because a longer queue makes batches and so cheaper refusals.
A limit first stayed for 3 s after the load had ended; now it ends after 0.4 s.

### Cheaper refusals

A refusal looked up its metric by labels, and encoded its status: about 30% of the profile in overload. Both are
now prepared. This and the rate limit were not measured apart. What remains is mostly HPACK decoding and system calls.

### Clients send in batches on a saturated link

Where packets are the limit, a refusal costs as much as a response. With the rate limit alone, on a tighter link
(1,000 Mbit/s) successes fell from 17,000 to 4,000 reads/s, and renewals still had a p99 of 3 s. So the member
alternates `SETTINGS_MAX_CONCURRENT_STREAMS` between 0 and its usual value, and the client's waiting calls share a packet.

- It adds up to 500 ms to every new call, also on a link that is limited by bytes, where it gains little.
  That is most of a refusal's latency above. The member cannot tell the two kinds of link apart.
- grpc-go and grpc-js 1.14 resume their calls. **gRPC's C core 1.51 left 25 of 300 waiting** for at least a second after the
  last was started, so batches apply only to the first two, by user agent. No Java client was run.

### Apply

The old rule refuses writes at 100 unapplied positions, and remains. Ignoring samples taken during an apply step, to
excuse one long step, gained almost nothing (p99 4,509 against 4,777 ms at 4,000 transactions/s): in overload every step takes
up to a second. Counting a step that begins with a backlog gave 2,997 ms. Most of what remains builds up before the limit starts.

### Bulk responses take turns

Four connections at a time share a window, and a turn ends when TCP has acknowledged most of it. 100 ranges of 5 MB
beside the base load, on `tbf rate 1600mbit`, three runs each:

| | Others' read p99 | All ranges take |
|---|---|---|
| Old | 209-221 | 3.0-3.1 s |
| A window of 2 MiB | 94-100 | 3.0-3.2 s |
| A window of 1 MiB (kept; not alternated with the others) | 89-103 | 3.2-3.4 s |

On the VMs, 2 MiB gave 152 ms for writes and 141 ms for reads with 20 MB ranges. The likely cause is that the allowance for
the bandwidth-delay product ended a turn at once, so it now starts at a round trip of 2 ms. One 20 MB range on an unlimited link took
a median of 162 ms against the old 162 ms (12 runs each).

Ranges above 64 KiB also run on half of the processors at most, and those above 2 MiB on a quarter, two at most.
That was not measured alone. `SO_SNDBUF` would need no polling, but it disables autotuning for good.
Many slow clients together are limited to about 35 MB/s, because each keeps its turn until the timeout.

The first version could starve a bulk response. A grpc-go client read at 20 MiB/s and kept 400 calls with responses of 1-60 KiB
in flight on one connection. A 200 KiB response then took 3.4 and 3.3 s without turns, and had not arrived after 10 s with them.
The wait before a turn needed an almost empty socket, and a turn's credit lapsed while the call was still behind the others in
the connection's queue. Now that wait covers only the output at its start, and up to 128 KiB of credit outlasts the turn:
4.4 and 2.2 s (one run each with dynamic and with fixed windows).

## The generator's part in recovery

- It does not retry a refusal or a timeout. With one endpoint there is no failover.
- A request that was sent in the burst can time out 5 s later, which marks that second as slow. In the old runs
  the generator's 50,000 operations in flight were used up, and 12,000-15,000 arrivals were not sent.
- A generator that lags prolongs the burst. Every new run that took over 3 s to recover, all in the series with too little CPU, had
  lag after the burst. The report now lists those seconds.
- Its garbage collection made second 16 slow in some runs, after the member had recovered.
