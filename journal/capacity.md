# Capacity

The first sections describe release 0.1.0. [From 1.5x toward 3x](#from-15x-toward-3x) corrects their explanation of the
bottleneck, and [range-deletion.md](range-deletion.md) and [overload.md](overload.md) continue those two topics. [Release 0.1.2](#release-012) follows, and [member-capacity.md](member-capacity.md) is the latest work.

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

## From 1.5x toward 3x

All runs here are at 3x with 1 GB unless marked, on seven 8-core VMs, with 22 four-core generator VMs. They lasted
10-20 s and **each was made once**, with variants switched in a running process. Equal runs differ by about 20 ms at p99,
and by more when a host slows one VM, so only the larger steps are established. Three member VMs that were slow throughout
were replaced along the way, which is why the table compares within its groups only.

### The generator was a limit

With 14 generator VMs, their scheduling lag had a p99 of 49 ms. A fifth of their time was in page faults: the generator
lets its heap grow to a limit, and the host has to back each new page. Touching the heap during setup, with 22 VMs, cut the
lag to 3-5 ms. Tailrace's p99 did not improve, because a punctual generator sends more packets (38,000 a second to each member instead of 34,000).
etcd's did: it now sustained 0.75x of the mix, 120,000 reads and 14,000 writes a second, so the earlier comparison understated it.

### Bursts, not the packet rate

Temporary timers on each stage showed that a position took 91 ms from its opening to its commit, and a member's own batch 114 ms,
against 41 and 42 ms at 1x. Half of all batches were in two entries, so they had missed a racer's claim. Each commit made a
member write to about 570 connections at once, and the next position's proposals, PUTs and announcements queued behind those packets.
The Go scheduler was not the cause: in a trace, the log's goroutines waited 3.4 ms at most at p99.

The earlier attempt at pacing ([garbage-collection.md](garbage-collection.md)) showed no gain, probably because the generators' lag hid it.

| Change | Write p50 / p99 | Read p50 / p99 | Kept |
|---|---|---|---|
| None, with a checkpoint running | 170 / 446 | 176 / 463 | |
| **No checkpoint from here on.** One byte left unread in each socket, which stops Linux from acknowledging every second request | 139 / 299 | 145 / 328 | no |
| Each connection written in a fixed slot of a 22 ms cycle | 133 / 221 | 133 / 227 | no |
| Both: 21,700 packets sent a second instead of 29,300 | 129 / 258 | 130 / 270 | no |
| Both, with a cycle of 33 ms | 128 / 207 | 129 / 211 | no |
| The same, and racers wait 20 ms for proposals instead of 10 | 124 / 203 | 125 / 213 | no |
| A cycle of 14 ms alone | 122 / 197 | 123 / 201 | no |
| **A queue that is written at 35,000 or 25,000 connections a second** | 124 / 195, 121 / 188 | 127 / 203, 125 / 197 | yes, at 28,600 |
| That, with huge pages; with `GOMAXPROCS=5` too | 143 / 287; 130 / 211 | 147 / 295; 135 / 217 | no |
| That queue at 2x, and without it | 109 / 180; 110 / 211 | 110 / 188; 111 / 217 | |

A quarter fewer packets changed neither the latency nor the tunnel's CPU time (0.75 and 0.74 of a core), so the
packet rate was the wrong guess. The unread byte would also hide a FIN that arrives with data. The queue beats the cycle
on simplicity, and delays a small burst less. At 1x it added 5 ms to the median wait for a write, so it starts at 35,000
messages a second, about 1.4x. On a fast network it is a cost of up to 20 ms; that was not measured separately.

### Probes had been doing more than proving reads

From 1x to 2x the p50 rose from 61 to 110 ms, more than queueing explained. Above 10 MiB/s of log growth, probes stop. With the store's
delay split around the commit, a probe often finds an entry long before the winner gets its response.

| Change, on top of the queue | Write p50 / p99 | Read p50 / p99 | Store's MB/s in / out |
|---|---|---|---|
| 2x: none | 111 / 197 | 114 / 203 | 60 / 22 |
| 2x: probes stay on | 88 / 156 | 79 / 139 | 61 / 81 |
| 2x: one GET by each member, 12 ms after the opening | 92 / 158 | 93 / 162 | 61 / 80 |
| 3x: none (four racers every 22 ms) | 126 / 213 | 130 / 221 | 63 / 20 |
| 3x: one GET | 122 / 219 | 120 / 227 | 67 / 106 |
| 3x: one GET, two racers | 111 / 178 | 108 / 176 | 35 / 83 |

| With one GET | Write p50 | Read p99 of the five best members |
|---|---|---|
| Two racers every 22 ms | 112 | 154-176 |
| The same, with two GETs | 113 | 152-168 |
| Two racers every 14 ms | 104 | 150-166 |
| Two racers every 10 ms, waiting 1 ms for proposals | 104 | 135-150 |
| **Three racers every 15 ms** | 98 | 135-160 |

Three racers were chosen over two because they cover the three zones, and stored far fewer batches twice (22% against 67%).
The PUT budget gives them 13 ms. One GET each was chosen over probes because its bytes are bounded: 128 MiB/s in all.
Reading only an entry's header would be cheaper, but the checksum is in the trailer, so a member would have to guess that its
rebuilt entry is the stored one. It was not built.

Early GETs gain only where an entry is visible before its PUT is answered. In simulation, this mode has a write p99 of 70 ms with a split
delay and 76 ms with the delay before the commit. The second placement was not run at 3x on the VMs, and S3's is unknown.

### One member's share without the tunnel

To separate the member from the VMs' network, one member on 8 pinned cores of a 32-core machine served a seventh of 3x over
loopback (`--scale 3 --shard 0/7`), while six others on 12 cores took the remaining 23,000 writes a second. Data was in memory-backed files.

| Run of 20 s | Write p50 / p99 | Read p50 / p99 | Generator lag p99 |
|---|---|---|---|
| 1 and 2 | 68 / 174, 72 / 186 | 69 / 184, 73 / 193 | 28, 35 |
| 3 and 4 | 60 / 100, 62 / 99 | 62 / 100, 64 / 101 | 4, 5 |

The machine was fully used, and other jobs ran on it; what delayed the generator in the first two runs was not found. In the other two,
3x had the latency that 1x has on the VMs, with 4 of the member's 8 cores in use.

### Result

[The performance page of that time](earlier-figures.md#capacity) has the figures. With 1 GB, 2.5x was sustained and 3x had a p99 of 162 ms. The same runs
100 minutes later had 178 and 244 ms, when release 0.1.0 was slower at 1x too (120-133 ms, against 99-110 on other VMs). With 20 GB, even 1.75x failed. **3x is missed.**

The two releases alternated only at 1x, where these changes do not apply and 0.1.1 was 0-19 ms slower at p99. An alternating comparison at 2-3x
and a profile with 20 GB are the next steps. A repeated comparison of the unread byte, a shorter spacing and a longer wait for proposals was spoiled by an
overlapping run. One run of `baseline` reported 4,000 lost leases because its members were replaced by another cluster's before the generators had finished; it was repeated.

## Release 0.1.2

[The performance page of that time](earlier-figures.md#capacity) has the results. [socket-polling.md](socket-polling.md), [append-strategy.md](append-strategy.md#congested-links),
[storage-layout.md](storage-layout.md) and [object-store-client.md](object-store-client.md) have the changes.

### The profile at 3x with 20 GB

A member used 3.0 cores: input 24%, of which prefetching values 9%; ranges and point reads 14%; apply 9%; compactions and flushes 8%; watch delivery 7%;
socket writes 6%. The guest kernel evicts cold pages although memory is free, so members read 10-17 MB/s from their disks. A garbage collection
ran every 7-9 s and took 50-110 ms. With 1 GB, weak pointers to shared event encodings had been 30-50% of the live objects, so small responses now encode their events in a reused buffer.

| Build, one run each on one set of VMs | Write p50 / p99 | Read p50 / p99 |
|---|---|---|
| Batched input and reused event buffers, with a checkpoint running | 139 / 274 | 137 / 295 |
| The same with uploads held to 1 MiB/s, as in the next two rows | 143 / 252 | 141 / 270 |
| Short probes, and memtable insertion off the apply path | 120 / 223 | 113 / 219 |
| A prefetch queue, reused read buffers, and the data in memory-backed files | 105 / 174 | 98 / 166 |
| That with uploads in 256 KiB chunks, which reached only 17 MB/s | 100 / 176 | 94 / 170 |

Each row has several changes, so none gives the gain of one. The uploading member was not the slowest in later runs, and smaller chunks were not kept.
Three racers against four, alternately with 1 GB, gave a write p99 of 215 and 229 against 219 and 184.

The reused event buffer had a defect: `WaitForEvents` decoded it after its release, so an election's observer could have received another key's
event. The race detector found it before the release.

### The machines set the p99

A TCP connection to a closed port times the network without the member. At 3x it took 5-18 ms at p50 to a member and 2-5 ms to a generator. In one run, the
read p99 of each member's clients was 130 and 137 on VMs that lost 0.02 cores or less to their hosts, and 590 on one that lost 0.9. VMs were selected three times,
and each set was slower ten minutes later. Running one core per member, to compare member counts cheaply, failed: 3,000 reads a second already gave a p99 of 124-381.

One generator VM lagged by 77 ms at p99. At 1x its clients had a write p99 of 199, and those of the other nine 89-101. It was found late, so it is part of the 1 GB runs,
of the first 20 GB runs and of etcd's. The four scenarios that had failed with it passed without it, on other members with 20 GB. The page gives both.

etcd sustained none of the loads tried on three sets of VMs, down to 0.5x, 90,000 reads and 10,000 writes a second. With its data in memory-backed files
it collapsed at 0.75x, so the disk is not the cause, which was not found. The comparison keeps its earlier, better rates.

The wiped member took 140 s instead of 71. On the same VM afterwards, 15 s of a restore fetched 1,009 and 1,161 MB with this release and 894 MB with 0.1.1.

### Left

- The run at 3x after 30 minutes at 1x and several idle ones was four times slower at p99 than the run after the preload. Evicted pages and blob rewrites are guesses; it was not profiled.
- A small range reads up to eight values in sequence after its barrier.
- A write makes about three round trips through the member's tunnel: to its client, to the store, and half each for its proposal and the announcement.
