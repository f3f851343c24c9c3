# Writes after a wipe of all members

Seven members with 20 GB are wiped at 1x. They [serve while their values download](lazy-restore.md), but writes failed for long after the first answer.
The target: writes succeed from 5 s after half of the members serve, with a p99 within twice the normal one.

## Result at full size

Each member had an 8-core VM whose host withheld up to 4 cores. The clients return to their own member within 15 s. **Each column is one run**, and the second also has that day's changes to admission and watches.

| Seconds after the wipe | Before | After |
|---|---|---|
| First member serves; half; last | 13; 21; 31 | 12; 15; 31 |
| Last failed write | 28 | 19 |
| Most connections on one member, of 4,000 | 3,760 | About 1,100, as a mean of 10 s |
| Apply stage of a member that has just begun to serve and has few clients, ms | 65-1,260 | 12-16 |
| Write p99 before the wipe, ms | 459 | 223 |
| Write p99 of each 5 s, from 5 s after half serve, ms | 207-3,113 | 197-745; 11 of 14 are below twice the normal one |
| Reads refused during the download | 17-30% | 17-37% |

So writes succeed in time, and the p99 misses the target in single intervals. Those were not traced.

## Limits of the phases

| Phase | Limit, and how it is counted | Measured on the VMs |
|---|---|---|
| Index | 0.8 GB for each member. The store's VM sends 440-600 MB/s, so all seven need 9-13 s. With a link of 125 MB/s each, 6.4 s | About 8-10 s for the first. The slowest VMs took over 20 s |
| Replay | 4-5 µs of the apply goroutine for each write, so 1-4 s for 20-90 s of log | About 4 s on the fastest |
| First answer | Their sum: 10-17 s | 12 s; half after 15 s |
| Reads during the download | 3,800 GETs a second, against about 25,000 reads of remote values at first | 480-535 GETs a second on each member; the rest is refused |
| All data local | 7 x 11.5 GB at 456 MB/s: 177 s | The store's link was full. The run ended after 90 s |

## What failing writes waited for

| Suspect | Finding |
|---|---|
| All clients land on the first member | **Yes.** With three members that served 1 s apart, the last got no client. At full size one member had 94% of them, and its apply was 1.8 s behind |
| Apply is slow on a partial member | **Yes,** for lack of processors: its writes waited at the gate `apply`. See [below](#processor-time-of-a-partial-member) |
| The download fills the link ahead of the log | **Yes.** The log's queue delay was 32-34 ms, and the store stage twice the usual |
| Apply waits for values, one after the other | No goroutine dump showed it. In this load a comparison fails only against a new value, which is local |
| Cold reads are refused after their cost is paid | The cost was a lookup in the index, which is gone. A refusal before the barrier was not built: it would save only two goroutines |
| Writes wait behind reads at `Serving` | Only on a member with all clients. Admission now puts writes first |

## The small case

Three members with 1 GB, each on one core and a link of 125 Mbit/s to its peers and the store, on a machine with a load average of 25-45.
Chunks have 256 KiB and the budget 570 GETs a second, so that a chunk takes as long as at 1 Gbit/s. A p99 is the median of the seconds' p99 during the download, and is 80-100 ms before the wipe.

At 0.07x, with clients that never leave a member, and with starts 2 s apart. The versions alternated three times.

| | Before | After |
|---|---|---|
| Those clients on each member | 280, 0, 0 | 190-193, 87-90, 0 |
| Write p50, ms | 109-121 | 83-94 |
| Write p99, ms | 166-183 | 129-146 |
| Its worst second, ms | 260-283 | 145-227 |
| Last failed write, s. The second member serves after 8.4-8.8 s | 10 | 11 |
| Download of the first member, MB/s | 13.0 | 11.2-11.8 |

Forty Go clients ran beside them, and their writes resumed about 1 s later than before. With 200 stock clients, in one pair of runs, they resumed in the same 3 s, and all 200 keep-alive channels had timed out in both.

## Connections

**This limit was undone, because it lost leases ([30.1](bugs/30.1-connection-limit-loses-leases.md)). The figures above include it.** It is commit 49bcbfe1.

While another member's record showed that it was starting, a member accepted 1.05 times its usual number of gRPC connections, and doubled that limit every 6 s.
Four of seven members thus take all clients within 5 s, and one alone within 17 s. The usual number is in the member's record, and passes to its next process. A member with a new name takes the others' mean.

| Option | Result |
|---|---|
| **A limit from the previous number** | Built and undone. In the small case at 0.06x it alone gave 134, 108 and 1 connections instead of 241 on the first member, and 69 refused writes instead of 336. It did not lower the p99 |
| All members begin to serve together | Not built. The first answer would wait for the slowest member, 31 s instead of 12 |
| Refuse connections while the member is busy | Not built. All clients connect within 200 ms, before any delay shows |
| A fixed rate of new connections | Not built. A stock client connects to every member, so the right rate differs sevenfold between fleets |
| Shed connections afterwards | It exists, from 30 s on. It comes too late, and leaves the streams |

**Costs.** A refused client waits for its own backoff, which in gRPC is about 10 s after an outage of 15 s. That concerns clients behind a load balancer.
A stock client with all endpoints counts on every member, so a fleet of those is not limited, and it raises the limit for the other clients. Its jittered backoff spreads it instead.
A member whose process has not started yet does not count as starting.

## Processor time of a partial member

Profiles of the first seconds of service at full size:

| Work | Before | Change |
|---|---|---|
| A read of a remote value | 25% of a member's time, nearly all in a lookup that preceded the refusal | It fetches by the location in the head cache. Now 6-7%. The prefetch during the barrier rose from 5% to 15%, while the head cache is incomplete |
| Listing the values that apply will read | 57% of the apply goroutine's time, in lookups of unflushed values | A version above the revision at `Open` is local, and needs none |
| The preload of the head cache | 37% of a late member's time, on four processors | Once a partial member has caught up, a quarter of the workers run at a time. Now 20-25%, for longer |

**The gain of the last row by itself is not shown.** One member with 6 million keys on three cores needed 3-8 s to reach its usual p99 with it, and 4-6 s without it (three runs each).
Its preload is a third of the full-size one. The change stays because the full-size run, which has all three, lost the long apply stage.

The same member under 9,000 nearly uniform reads a second, most of which it refuses, had a write p99 above 400 ms for 7 and 13 s after its first answer before these changes, and for 4 and 7 s after them.

## The download and the log

The chunk window tolerates a queue of 30 ms, because its own samples include the store's variance. The log's marks measure the queue without that variance.
Once a member serves, a round of chunks in which the log's mean delay exceeds a threshold tolerates only 10 ms. One run each at 0.05x, with equal members:

| Threshold | Write p50 / p99, ms | Log's delay, ms | Download, MB/s |
|---|---|---|---|
| None | 123 / 184 | 32-34 | 12.5-13.1 |
| **20 ms** | 92 / 154 | 18-21 | 9.8-10.9 |
| 14 ms | 87 / 142 | 14-16 | 7.0-10.1 |
| 5 ms | 81 / 126 | 13-14 | 7.9-8.2 |
| 8 ms, whatever the chunks' own samples show | 67 / 118 | 7-9 | 4.6-6.8 |

20 ms is the least cost that keeps the p99 within twice the normal one: **the download takes 10-20% longer**, and reads are refused for that time. A member on standby does not yield.
At full size the member with the least processor time fell to about 12 MB/s, against 27 before, while the others filled the store's link. A window of two chunks therefore no longer yields. That floor has not run at full size.

## What stands in the way

- **Refused reads.** The budget of GETs is a limit of S3. Members could each download a different seventh first, and fetch from each other: the cluster would then have all values after 25 s instead of 177.
  That would put about 100 MB/s on the peer links, beside the log and across zones. Not built.
- **A member that is late gets no client that never moves,** until shedding begins, and its share of the budget stays unused.
- **On a shared link to the store, the first members' chunks delay the others' index.** One member got 123 MB/s while two that were restoring got 56-58.
- **On a link below about 500 Mbit/s,** one chunk of 2 MiB occupies the link for over 30 ms, whatever the window.
