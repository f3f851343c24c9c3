# One order for writes, reads and events

## Problem

Reads and events displaced writes, both on a full link and on saturated processors (11.29, 11.33). Nearly all refused writes were refused at `log_space`:
the log's window shrank under a delay that it had not caused. Times are p50 / p99 in ms. Unless stated, **each figure is one run** on four cores of a machine at a load average of 30-45.

## A full link

One of three members is behind `tbf rate 60mbit latency 300ms` in each direction, for clients, peers and the store. Its 200 clients offer 600 writes, 8,000 reads and 4,000 events a second, of 1 KB.
The link carries about 7,000 such messages, so the limit is all writes and about half of the rest. The log's window is that of 0.4. Each row adds to the one above.

| Change | Writes a second | Their latency | Reads; events a second |
|---|---|---|---|
| None | 72 | 1,081 / 3,015 | 5,555; 413 |
| A write has its own flow at `serving` and `store_slots`, with four times the weight | 117 | 1,024 / 1,851 | 6,170; 552 |
| Reads and events aim at a queue of 20 ms while the log is congested | 137 | 713 / 4,260 | 5,291; 727 |
| The link's limit outlasts an empty queue, and its floor is a fifth of the capacity (**kept**; two runs) | 432-441 | 487-549 / 1,040-2,359 | 2,191-2,419; 2,621-2,907 |
| The queue is drained in 0.3 s instead of 1 s (not kept: the events' p99 was 9.4 s against 2.6) | 531 | 365 / 1,442 | 1,693; 3,198 |

With windows that follow only the log's own backlog, no write failed, at 295 / 426, beside 1,741 reads and 3,014 events a second. The events' p99 was 12.6 s.

The lower target was expected to be the fix, and did nothing alone. A trace showed why. Whenever the link's queue was empty, the processors counted as the bottleneck,
and their guaranteed rate raised the limit from 7,000 to 45,000 calls a second.

A write also counted as a read once it had passed `log_space`, because the gates remove what it has paid from its demand. It was then shed at `store_slots`.

Reads and events yield only while they are larger than the log, whose bulk loads keep a queue by themselves. Writes get a weight, not strict priority, so that a flood of them leaves a fifth to reads.

**What stands in the way.** The link's delay is sampled in steps of 60 ms, to ignore delayed acknowledgements. The queue therefore swings between 0 and 120 ms instead of staying at 20.

## Saturated processors

On one core, a refused read costs 3-4 µs, an answered one about 8 in large batches, and a write with its events about 45. These are estimates from profiles.
At three times the capacity, parsing and refusing alone take a third to a half of the processors. Calls get cheaper with the delay, from 43 µs at a third of the reference load to 20 in overload.

Three members share two cores of a 32-core machine, with 600 clients, 30,000 watches and at most 50,000 calls in flight. Each cell covers the loads 2x and 3x, for 7 s, in three runs.
The host withheld processor time in two of them. Rates are scaled to all clients where the report covered only those that kept their connection.

| | Writes a second | Their p99 | Reads a second | Failed renewals |
|---|---|---|---|---|
| Before, on four clusters in each run | 2,800-9,000 | 1,507-3,309 | 64,000-115,000 | 0 |
| The changes above, and windows that follow only the log's own backlog | 7,700-9,800 | 1,163-2,326 | 53,000-67,000 | 0 |

The peak is about 9,000 writes, 69,000 calls with all writes served, and 117,000 with writes displaced.

### What failed

| Attempt | Result |
|---|---|
| Readers, reads and watch streams yield with `Gosched` | No gain. Each late batch adds goroutines, so the run queue stays long |
| They run in turns that follow a poll of the network, one for each class | Reads fell from 17,900 to 6,300 a second at a load that one core sustains. Input, flushes and the log expand to fill any spare time, with smaller batches |
| The same by earliest deadline, with 100 ms of slack for reads and 150 for events | The write's store stage stayed at 45-52 ms against 66-68, and apply at 5-10 against 11-50. But the write p99 at the sustained load rose from 122 to 227, and 12% of the reads were refused |
| Slots follow the input delay, down to 250 ms of the peak throughput | On one core at twice its capacity, a write p99 of 0.9-1.0 s against 1.4. On the shared cores above, a p99 of 1.9-3.6 s and at most half of the reads: a refusal lets a client send its next call, so it adds load |
| The same with a floor of 100 ms, or one that decays | The limit fell until writes waited 1-1.7 s for a slot |
| The window of `apply` also follows the input delay | Better in one pair of runs and worse in the other: 0 and 18 failed renewals against 1 and 5 |

### Open

With three members on one core and an open loop of three times their capacity, input backs up in the sockets, where no gate sees it. All calls then take 5 s, and some renewals time out.
Latency is normal 6-9 s after a burst of 10 s. While the log's window followed every delay, it shed most writes there, and the other calls had a p99 of 1.2-2.1 s.
The processors' share that the regulator measures never reaches 90% on shared cores, so its limits start late or not at all.
With `flow.MaxExternalDelay` at 120 ms instead of 320, no renewal failed in two runs, against 1-218 in three, and the median call took 1.0-1.5 s. It also served fewer writes, and was not run on separate machines.
