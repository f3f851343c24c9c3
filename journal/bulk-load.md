# Bulk loads

## Problem and limit

A load of 20 GB took about 5 minutes on seven VMs, with idle disks and processors. With values of 1 KB, these bound it:

| Resource | How it was counted | MB/s |
|---|---|---|
| One loader's 64 transactions in flight | 8 MB for each round trip of 100 ms | 80 |
| `heavy_writes` beside any light caller | Measured; it allows a fifth more latency | 26-38 |
| The apply task, before | 3.7-4.1 µs a put on an idle machine; on a VM whose host withheld 2-4 cores, 60-110 MB/s | 250 |
| The store's link on the VMs | 375 MB/s, at about 1.45 bytes for each one written | 260 |
| Compression, on the proposer's protocol task | 3.7 µs a put in a profile | 270 a member |
| Pebble's one flush | 1.85 µs a put in a profile | 540 |

So the limit is about 77 s on those VMs, if no member is slowed.

## Even waits

[15.4](bugs/15.4-bulk-load-waits-on-one-member.md) has the cause. In the model of `internal/api/admission`, seven members apply 50,000 puts a second,
and each host sends transactions of 128 KiB to the members in turn. The figures are means of ten seeds of 60 s, before / after.

| Hosts × calls in flight | Puts a second | Highest median of a member ÷ lowest | Worst member's p99, s | Light writer's p99, ms |
|---|---|---|---|---|
| 1 × 64, light writers on all members | 13,700 / 13,900 | 26.6 / 1.2 | 3.6 / 1.4 | 90 / 91 |
| 8 × 16, the same | 15,300 / 15,000 | 44.9 / 1.1 | 4.8 / 2.4 | 91 / 91 |
| 8 × 64, the same | 14,000 / 15,100 | 2.0 / 1.1 | 9.3 / 7.3 | 92 / 94 |
| 8 × 16, a light writer on one member | 18,000 / 18,000 | 58.1 / 14.2 | 6.1 / 2.4 | 93 / 94 |
| 8 × 16, none, one host on two members only | 40,500 / 41,200 | 19.0 / 1.4 | 2.2 / 1.0 | |

In the fourth row one member has no queue, which harms nobody.

| Not kept | Result |
|---|---|
| Ordering the queue by a call's whole cost, so that calls that pay in installments do not finish together | 13,600 against 15,000 puts a second in the second row. One seed had suggested a gain of half |
| No growth of the guaranteed rate while a member's clients wait at a peer | 13.8 against 14.2 in the fourth row, and no change elsewhere |

## The slowest member's apply

Without light callers only the gate `apply` limited a load, and each member's window followed its own delay. `applyPacer` now sets the rate of `heavy_writes` on all of a
client's members from the longest delay among them, once their waits for apply have differed by 200 ms for 0.4 s. A client that avoids the slow member is not limited by it.

The same model, with 12 hosts × 32 calls and no light caller; means of six seeds of 54 s, before / after. With jitter, each member's capacity changes at random by up to half every 0.3 s.

| One member's capacity | Puts a second | Highest median ÷ lowest | Worst member's p99, s | Refusals |
|---|---|---|---|---|
| Equal | 49,800 / 50,000 | 6.7 / 1.0 | 4.0 / 1.2 | 1,229 / 0 |
| Equal, with jitter | 44,500 / 43,200 | 6.6 / 1.0 | 4.1 / 1.7 | 2,427 / 0 |
| 80%, with jitter, 8 calls a host | 36,600 / 38,100 | 23.4 / 1.6 | 2.9 / 0.9 | 0 / 0 |
| 50%, 8 calls a host | 47,700, with that member 25 s behind / 24,800 | 17.3 / 14.5 | 3.3 / 1.5 | 3,352 / 0 |
| 50%, with jitter | 44,100 / 43,800; it is left behind in both | | | 6,585 / 3,050 |

Three real members shared four busy cores, one of them at a niceness of 4, under 384 calls in flight (one run each). Their writes' mean waits at the gates were 168, 677 and 337 ms with 60 refusals,
and are 424, 374 and 439 ms with none. The load took 26.5 and 28.6 s.

| Step | Effect in the model |
|---|---|
| A target delay of 100 ms instead of 200 | With jitter, 37,400 puts a second instead of 42,700: the slowest apply runs empty |
| Starting at the first uneven sample | Equal members were limited, because reports are up to 100 ms old |
| No floor | A pause of 1 s on one member every 6 s left 19,600 puts a second. With a third of the recent peak, 40,800 |
| The window of `apply` grows at its usual pace meanwhile | After such a pause it stayed the narrower gate: 1,476 refusals instead of none |
| Waiting for any member | One at a tenth of the capacity held the load to 4,000 puts a second |

**11.45** (23 grants on one member timed out after a bulk load) fits a member that the load had left behind, which now happens only to a much slower one. It was not reproduced, so this is a guess.

## Apply

Half of the apply task's time needed no order. A `helperPool` now takes those parts, and the writer runs any that no helper has begun. The changes were **timed only together**; the shares are from profiles.

| Change | Share of the task before | After |
|---|---|---|
| A bucket is scanned from when it becomes oversized, not in `Commit` | 26% | 9% |
| Events are copied in tasks of 256 KiB, and their slice is sized for transactions | 19% | 10% |
| The count tree keeps the path to the last bucket | 9% | 7% |
| A full row buffer is inserted in the background, and a split leaves room for a sorted run, which used to force a spill | 14% on a VM | Not profiled |
| Heads are updated in tasks of 512 | 20% after the others | About 6% less time for each CPU second, in two noisy runs |

Three alternating runs on an idle machine with 32 cores, before / after all changes of this file. `BenchmarkBulkLoad` had 8 processors and memory-backed files. The times are µs a put.

| Values, order | Before | After | CPU time, before / after (medians) |
|---|---|---|---|
| 1 KB, sorted | 3.6-4.1 | 2.4-2.9 | 7.5 / 8.2 |
| 1 KB, 64 sorted streams | 3.7-4.1 | 2.3-2.6 | 8.6 / 9.1 |
| 1 KB, random | 3.8-4.5 | 3.1-3.4 | 10.1 / 11.3 |
| 100 bytes, sorted | 2.7-2.8 | 2.2-2.7 | 4.6 / 4.9 |
| 100 bytes, streams | 2.5-2.9 | 2.0-2.5 | 4.8 / 5.5 |
| 100 bytes, random | 3.0-3.3 | 2.7-3.0 | 6.8 / 7.1 |
| 100 KB, random | 107-114 | 110-127, **no gain** | 227 / 253 |

The same runs had three members of 8 processors under `tailrace dev`, on a store at 20-80 ms:

| | Before | After |
|---|---|---|
| `bench preload --data-size 3GB --preload-concurrency 384`, s | 23.6, 15.6, 15.5 | 10.5, 10.5, 11.0 |
| The members' mean waits at the gates, ms | 37-378 | 11-17 |
| A load with 128 in flight beside `bench probe`, MB/s | 26, 26, 38 | 34, 36, 38 |
| That probe's write p99, ms | 90, 90, 90 | 91, 88, 87 |
| Its read p99 | 71, 70, 72 | 73, 70, 70 |

With three members on four shared cores, the probe's write p99 was worse in each of three pairs: 95, 121 and 100 ms before, and 107, 164 and 107 after. The cause was not sought.

## At full size

Seven VMs, 20 GB, 384 transactions in flight, one run each. The hosts withheld up to four cores from changing members, and the first run had other VMs than the last two.

| Version | Last acknowledgement, s | All members have applied it, s |
|---|---|---|
| Before; two members refused writes and left service | 177 | 267 |
| Paced by the slowest apply | 266 | About the same |
| With the faster apply | 201 | About the same |

That is 2.6 times the limit, so **the target of twice is missed**. The slowest member's apply stands in the way: in the second run it had a queue in most samples at 55-85 MB/s, while the others waited.

Not tried:

- Leaving behind a member that is several times slower than the rest from the start. The load would end sooner, with refusals and one member fewer, and all members would have the data no sooner.
- Compressing batches outside the protocol task, and answering an entry's light commands before its heavy ones. Both would raise the rate beside light callers, which is an eighth of the rate without them.
