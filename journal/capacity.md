# Capacity

## Problem and method

The targets are three times the reference load within a p99 of 150 ms, twice etcd's capacity, and half
of its CPU per request. These runs had 1 GB of data on seven 8-core VMs in three zones, a store at
20-80 ms, and ten generator VMs. Each lasted 15 s, and most were made once. The VMs send all traffic
through a single-threaded userspace tunnel, and their speeds differ.

| Highest load within 150 ms (first that failed) | Tailrace | etcd 3.7.4 | CPU there, Tailrace / etcd |
|---|---|---|---|
| Mix | 1.5x; 1.75x in two of three runs (2x) | none of 0.5x and 0.6x in five runs | 157-166 / 499-573 µs |
| Writes/s | 30,000 (45,000) | 9,000 (14,000) | 444 / 1,304 µs |
| Reads/s | 300,000 (400,000) | 90,000 (120,000) | 58 / 226 µs |
| Events/s | 1,570,000 (not reached) | 414,000 (606,000) | 6.2 / 47 µs |

**3x is missed.** It is served without errors, at a p99 of 258 ms for writes and 283 ms for reads.
etcd's best runs on the mix had a read p99 of 153 ms at 0.5x and 182 ms at 0.6x. Its others had stalls
of seconds, whose cause was not found; on other VMs of this kind it held 0.6x.

At an equal load of 0.5x, the CPU ratio is only 0.53 (306 against 573 µs), because much of Tailrace's cost
is per commit and per wake-up rather than per request.

## Roofline

The marginal cost is the difference between two loads, summed over the seven members.

| Unit | Loads compared | Marginal CPU | At 10x |
|---|---|---|---|
| Read | 180,000, 300,000 and 400,000/s | 22-36 µs | 13-22 cores |
| Write | 30,000 and 60,000/s | 120 µs, or 17 µs on each member | 11 cores |
| Event | 0.8 and 1.6 million/s | 2.4 µs | 2.4 cores |
| The mix | 1.5x and 3x (17.8 and 24.1 cores) | 4.2 cores for each 1x | 53 of 56 cores, with the fixed cost |

| Each member's link | 0.5x | 1.5x | 3x | 10x, extrapolated |
|---|---|---|---|---|
| MB/s sent | 18 | 55 | 103 | 340 |
| Packets/s sent | 14,000 | 28,000 | 35,000 | up to 100,000 received, one for each request |

At 3x a member uses 3.4 of its 8 cores, and its profile is flat: reading and dispatching requests 23%,
system calls 18% (partly the same samples), watch delivery 10%, apply 9%, Pebble flushes and compactions 6%.

**The bottleneck is most likely the packet rate of the tunnel.** The packet rate levels off from 1.5x while
CPU is free, and even a stale read, which waits for no store, had a p99 of 40 ms at 2x and 78 ms at 3x. Bytes are not the
limit: with events alone a member sent 232 MB/s in 23,000 packets/s within 150 ms. Reads alone did reach
48,000 packets/s in and 38,000 out, so the limit is not one fixed number. The generators share it: their
scheduling lag had a p99 of 46 ms in a 4x burst. No run on a kernel network confirms the explanation.

10x would need:

- A network that carries 100,000 packets/s and 3 Gbit/s for each member.
- About 16 cores for each member, or more members, to leave idle processors for the network poller.
- A faster apply step. Its one goroutine was 30% busy at 3x, which extrapolates to 100% at 10x. More members
  do not help, because each applies every write.

## A large deletion stalled every request

Deleting a million keys beside the reference load took 4.1 s on the apply goroutine of every member.
In the profile, the head cache took 1.0 s, Pebble's memtable 0.9 s, the scan 0.5 s, the count tree 0.4 s,
the map of pending keys 0.4 s and growing the event slice 0.4 s.

| `BenchmarkDeleteAllKeys`, old and new at the same time | Before | After |
|---|---|---|
| Scan, memtable and head cache on three goroutines (`mvcc/pipeline.go`) | 3.16, 3.46 s | 2.21, 2.46 s |
| That, no pending map during the scan, and an event slice that doubles | 3.50, 3.56, 3.63 s | 1.89, 2.04, 2.38 s |

On the VMs the deletion fell from 4.1 s to 2.0 s, and 250,000 keys take 0.48 s. The errors of other
clients fell from 202,000 to 6,000, but the first run had six members and the second seven.

**Writes and linearizable reads still wait for the whole deletion**, about 2 µs for each key. They are
ordered after it, and another member may already have shown its result. Removing the wait needs a range
tombstone that readers, counts and watches understand, with the rows written later. It was not built.

## Other large requests

- Paging takes one read barrier for each page: 10.6 s for 200,000 keys and 106 s for 2 million.
- 100 unlimited ranges to one VM took 3.2 s at 5 MB each and 7.7 s at 20 MB.
  Members' memory did not grow noticeably, and small reads had a p99 of 250 and 176 ms.

## Overload

| Members, burst | During the burst | Lease renewals | Recovery |
|---|---|---|---|
| 7, from 1x to 4x for 8 s | no error, read p99 215-385 ms in each second | p99 252 ms, no error | 1 s |
| 6, from 1x to 8x for 8 s | about 330,000 reads/s, refusals, timeouts | p99 2.7 s, 9 timeouts | 7 s |
| 1, from 20,000 to 100,000 reads/s for 6 s | about 60,000 reads/s, refusals, timeouts | p99 4.2 s, 227 timeouts | not within 7 s |

Memory stayed under 5.9 GB, and no lease was lost. Twice the sustained load is thus handled, but **a load
above the highest throughput is not refused promptly here**. At 8x the generators lagged by seconds themselves.
With one member they did not, and it used only 2.9 cores at 56,000 packets/s. The queue was probably in the
tunnel, where admission control cannot measure it. The latency of a refusal was not measured.

## Member counts

| Members | Write p99 at 9,000/s | Reads/s (p99) | Events/s (p99) |
|---|---|---|---|
| 1 | 172 ms | 30,000 (1,589 ms) | 170,000 (1,835 ms) |
| 3 | 119 ms | 110,000 (120 ms) | 515,000 (631 ms) |
| 7 | 106 ms | 300,000 (124 ms) | 1,220,000 (133 ms) |
| 21, three on each VM | 118 ms | 300,000 (231 ms) | 1,200,000 (150 ms) |

PUT/s stayed between 210 and 241 in the write runs. One member carries all 4,000 connections through one tunnel. The 21 members have the processors and links
of seven, so they show that the log tolerates that many, but not whether capacity grows beyond seven machines.
