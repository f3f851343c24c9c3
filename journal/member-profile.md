# The whole member with 20 million keys

## Problem

[member-capacity.md](member-capacity.md) left 16x missed, and named a new stored format as the next step. This entry profiles the whole member, sockets included, and
covers its recovery and a small member. [The manual](../docs/performance.md) has the commands and the current figures.

## Roofline

Eight cores allow 55.6 µs for each write at 16x, with its reads and events, and a p99 of 150 was last seen at about 6.9 cores, or 48 µs.
Ten minutes at 10x with 20 GB took 73 µs. The shares are from a profile of 5 s at 13x, in overload:

| Work | Share | µs at 73 | What would remove it |
|---|---|---|---|
| Reading and parsing requests | 22% | 16 | More requests in each read of a socket; there is about one |
| Answering reads | 19% | 14 | A third is loading heads and values |
| Index: compactions, insertion of rows and tombstones | 17% | 12 | A new format |
| Watches | 9% | 6.5 | |
| Apply | 7% | 5 | |
| Flushes, mostly compressing and writing values | 5% | 4 | |
| Writing sockets | 5% | 3.5 | |
| The log, decoding, garbage collection, the checkpoint, other | 16% | 12 | |

**A free index would leave 61 µs, which is 12.5x.** So no format reaches 16x, and none was built. Two were worked out on paper:

| Option | Estimate |
|---|---|
| A value log, with only locations in Pebble | Memtables hold 10 times the rows, so about half of the merges go. Rows and tombstones stay, and it needs its own reclamation, validation and checkpoints. About 5 µs |
| Only each key's newest version in the index, and values in the event log too | 7 merged rows for each write instead of about 16, and no tombstones, but each value is written twice and an old read walks a chain. About 8 µs |

## Changes

| Change | Gain by itself |
|---|---|
| **Huge pages for the Go heap** (`member/hugepages_linux.go`) | Two test beds at the same time at 6x, one run, with the C allocator's too: 4.40 to 3.81 cores, and user-mode samples 21% fewer. In a 512 MiB container the peak is 301 MiB, against 292 |
| **A miss in a complete head cache proves absence.** A set records that it has lost a head | The searches for new keys had been 60% of a bulk load's CPU time, 36 µs each. See the bulk replay below |
| Count buckets split before the batch's rows are inserted | The insertion on the apply goroutine had been 2.7 of its 9.4 µs for each new key, and is gone from the profile |
| A batch's missing heads share one iterator | Opening tables had been half of a lookup. Not timed alone |
| Density compactions from 80% | Relative to apply and dispatch in the same profile, compactions 1.68 to 1.60, and blob rewrites ran, which they had not: the density compactions took their slot |
| A base level of 4 GiB, and no compression of index blocks | The same ratio, 1.60 to 1.11, one run each. The last level was uncompressed in that run too, and is compressed now |
| The index is read ahead in large reads after a start | At 3,000 IOPS the preload had not ended after three minutes, apply took 2 s and nearly all writes failed at 1x. Now 1x is slow but answered; that run also had a lighter load first |
| Compactions on at most half of the processors | 2 cores, 4,500 IOPS, 1x: write p99 332-508 to 213-295, and at 0.5x 360 to 106. One run each, on builds 25 minutes of other changes apart |
| A full value ring admits a value at its second miss | Simulated only: 2,540 misses a second instead of 2,980 after 25 minutes at 1x, with a window of one turn, and no change in the first ten |
| The gateway removes spaces without `json.Compact` | A range of 100 KB from 6.0 to 2.4 times the CPU time of gRPC |

The earlier entries found no gain from huge pages. They compared consecutive runs, or left out the sockets, whose state for each connection misses the TLB on every request.

The tree before these changes and after them, with all other changes of that time, alternately with 1 GB:

| | Before | After |
|---|---|---|
| 12x: write p99; cores | 786, 131, 123; 6.11, 5.32, 5.49 | 111, 118, 115; 5.34, 5.40, 5.38 |
| 16x | 197, 154, 154; 7.07, 6.49, 6.73 | 162, 141, 145; 6.67, 6.90, 6.85 |

**That shows no gain in CPU time**, only in latency. Accounting for each user and more frequent polling arrived in between, and their costs were not separated.

With 20 GB, 15x took 7.9 cores and answered 60% of its clients' calls. On a host that took 0.1-0.2 cores, 12x answered 91%.

## Recovery

One member and its store on an 8-core machine, alternately with and without the first six changes, the read-ahead and the ring's admission:

| Seconds | Without | With |
|---|---|---|
| Wiped after a bulk load of 12 GB, until it serves | 89, 80, 87 | 49, 58, 55, 58 |
| Replay of 767,000 revisions in 3,960 entries, 20 million keys | 5.5, 6.2, 6.1 (14-16x) | 4.2, 5.2, 5.3 (16-20x) |
| The same, 15 minutes earlier | 13.2, 6.4, 6.8 | 9.3, 7.0, 6.7 |
| Replay of a million revisions in 25,000 entries | 9.6, 10.3, 11.0 | 9.0, 9.7, 10.2 |

The bulk replay is bound by the apply goroutine: a fifth each is splits and the growth of the head cache. The second is bound by CPU time, of which a quarter
is the first touch of the heap, a fifth lookups and a fifth the preload. The last is a single member's log, with five times the entries, and is bound by the fetch window of 256.

A restore took 16.9 s beside a raw download of 13.3, and then replayed for 5.3 s. A ratio of 1.15 leaves 2 s for both differences, so it needs a replay during the download,
which needs Pebble to open before its blob files have arrived. One start after an overload spent 9.5 s before its replay, and another 0.7; the cause was not found.

## A small member

A simulation of the value ring with the reference load's reads gave, in misses a second:

| After | 1 minute | 5 minutes | 25 minutes |
|---|---|---|---|
| 1.2 GB | 4,300 | 3,140 | 2,980 |
| 2.4 GB, with written values admitted | 3,870 | 2,720 | 2,530 |

The measured disk reads agree. At 5 minutes the larger ring has hardly filled, so those are first reads, and no division of 8 GiB takes 1x well below 3,000 IOPS.
With more IOPS the Go scheduler is next, probably because a read of the disk keeps its processor until the runtime retakes it. `GOMAXPROCS=3` on the 2 cores gave a write p99 of 148-195
instead of 213-295, on another machine. It was not adopted, because admission and polling take the number of processors for the number of cores.

## Tried and not kept

| Option | Result |
|---|---|
| Memtables of 128 and 256 MiB | Fewer compactions, and as much more insertion |
| Level 0 compacted after 16 flushes | Compactions 1.40 against 1.11 in the ratio above, on another machine |
| A smaller base level, a multiplier of 4, or tables of 16 MiB, at an eighth of the size | 34, 32 and 39 µs a write against 30 |
| Blocks of 32 KiB in the middle levels | No gain |
| Prefetching the count tree's paths for 32 new keys at once | Bulk replay 57-61 s against 55-58 |
| A preload that waits for a replay's lookups | Replay 4.7-6.2 s against 4.2-5.3 |

The wrong guess was that the index is the obstacle. Without sockets it was 30% of the profile; with them it is a sixth.
