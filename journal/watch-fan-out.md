# Watch fan-out

## Problem

A member must hold up to a million watches, deliver 14,000 events/s (its share of the reference
load) and ten times that, and absorb thousands of resuming watches at once. Apply must never wait for
any of it, and a client that stops reading must not cost memory or delay others.

## Pending spans instead of queues

The options below were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Match in the apply path and send to a channel for each stream, as etcd does | Apply pays for the fan-out. A full channel needs separate states and loops for blocked and for catching-up watchers. |
| A dispatcher with a queue of events for each stream | Queues retain events, so they need budgets for each stream and overall, and a second path after an overflow. Work is events × watchers in one goroutine. |
| Every stream scans a shared ring | Work is events × streams, although most streams have no match. |
| **A dispatcher that records a span of revisions in each watcher** | Chosen. A watcher is the same size however far behind it is. The dispatcher touches a watcher once for each batch, not for each event. Live, resuming and slow watchers run the same code. |

The stream's goroutine reads the span from a shared, immutable window of recent events (64 MiB), or
from the store's history once the window has moved on. The span starts at the first undelivered
event, so compaction cancels only a watcher that really lost one. The price is a second lookup of
each event, which a lazily sorted key index for each segment keeps logarithmic.

Responses cannot be merged across watchers, because each has one watch ID. One response carries all
of a watcher's pending revisions, and a round sends a stream's responses back to back, so that gRPC
can write them together.

## Encoding once

An event's encoding is shared by reference among responses. The first design kept it as long as the
event. That is unbounded with `prev_kv`: a 20-byte delete can have a previous value of 1 MB, which
the window knows nothing about when it evicts. A separate cache with a byte budget would retain
evicted batches through its pointers. The encoding is now held by a weak pointer: it lives while a
response uses it or until the next collection. `weak.Make` is 1% of the profile of
`BenchmarkWatchDelivery`.

## No barrier at creation

A watch without a start revision begins after the member's own revision, which `created` reports. On
a lagging member it can thus deliver a write that another member acknowledged earlier; etcd does
the same. A barrier would prevent that, but clientv3 creates a stream's watches one at a time, so 62
watches would take 62 store round trips, and no watch could be opened during a store outage. A client
that needs an exact start passes the revision of a read.

The start is the store's revision and not the dispatcher's. Otherwise a put followed by a watch on the
same member could deliver that put. Progress requests wait for the dispatcher for the same reason.

## Measurements

32-core AMD EPYC, shared with other jobs (load average 40-60 unless stated), so wall times are upper
bounds and CPU times are the better guide.

A profile of one member under `tailrace bench` (36,000 watches, 100,000 events/s, half of the clients
reconnecting) put the streams' goroutines at 5.5 µs of CPU for each event. A quarter of it was the
search in the window, where each comparison followed three pointers, and a seventh was the envelope.
CPU milliseconds in `deliverRound`, three runs of all variants side by side, `-cpu 4`:

| Change | FanOut/36k_watches, 100 batches | FanOut/10k_on_one_prefix, 100 batches | Resume/30000, 10 times |
|---|---|---|---|
| First version | 950, 1210, 910 | 3580, 4340, 4000 | 3840, 3890, 3670 |
| Revisions and keys in contiguous arrays | 800, 940, 980 | 3780, 4220, 4020 | 1550, 1850, 1700 |
| Also the envelope without `proto.Marshal` | 850, 810, 960 | 2080, 3330, 2730 | 1570, 1290, 1680 |

Neither change moves the first column beyond its noise; there almost every event has one watcher,
and is encoded for it alone.

Final version, `go test -run '^$' -bench . -cpu 8 ./internal/api/watch`, one run, without gRPC:

| Benchmark | Result |
|---|---|
| Memory with 1,000,000 watches on 4,000 streams | 240 bytes for each watch |
| 36,000 watches, batches of 900 puts | 5.9 ms for each batch, 199,000 events/s |
| 1,000,000 watches, batches of 900 puts | 26 ms, 376,000 events/s |
| 10,000 watchers on one prefix with `prev_kv`, batches of 10 puts | 14 ms, 7.2 million events/s |
| 18,000 watches resume 30,000 revisions back (window) and close | 0.13 s |
| 18,000 watches resume 250,000 revisions back (history, 2 concurrent reads) and close | 1.9 s |

Each batch ends with a progress request on every stream and nothing overlaps, so the rates are not
the peak. `BenchmarkWatchDelivery` in `internal/api` adds gRPC on loopback, with 570 clients in
the same process on the same 8 cores. From the end of apply to the decoded event, three runs:

| Events in a batch | p50 | p99 |
|---|---|---|
| 143 (10 ms at 1x) | 2.0-2.1 ms | 5.5-6.6 ms |
| 1,430 (10 ms at 10x) | 9.3-9.6 ms | 22-48 ms |

At 10x this misses the goal of a few milliseconds. The hub and its streams are 12% of that profile;
gRPC's socket writers are 28% and the clients' readers 25%. Every connection with an event costs a
system call for each batch, so the next gain is in the transport.

## Limits

- A blocked stream holds one response: 256 KiB plus the rest of its last revision. From history, that
  response is the stream's own copy.
- A wide range with few changes, resumed from before the [shared scan](watch-history.md), occupies a read
  slot for up to a million log entries at a time.
- While a stream waits for a history read, its other watchers wait too. Other streams do not.

## Do the tests catch bugs?

Seven deliberate bugs were tried: progress before a backlog is sent (requested, and periodic), a
skipped revision at a response boundary, a split revision, matches left in key order, a round that
passes its window, and a wrong last revision of a group. The property test caught five. The periodic
progress and the round's limit survived because they depend on timing; each now has a direct test.
