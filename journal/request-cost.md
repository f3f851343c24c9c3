# The CPU time of a request

[request-wake-ups.md](request-wake-ups.md) continues this, with later figures.

## Problem

Five members of release 0.3 on 21 cores used 13.8 cores at twice the reference load. At 2.5x the generator was the limit, with 90% of its 11 cores.
The targets were 9.5 cores at 2x, and 4x sustained.

## Profile and floor

At 2x each of five members serves 28,000 calls and 40,000 events a second on 800 connections, and applies 18,000 writes. 9.5 cores allow it 68 µs for each call.
The profile is flat: outside the kernel, no function has more than 4%. Nearly all of that time is cache misses, because a connection is used about every 15 ms.

| Work | Share | Floor, cores of a member | Basis of the floor |
|---|---|---|---|
| Socket calls | 20% | 0.30 | About 40,000 writes of 6 µs, which on loopback include the receiver's TCP work, and 28,000 reads of 2 µs |
| HTTP/2, gRPC, admission | 17% | 0.14 | 5 µs a call |
| Reads | 10% | 0.05 | A lookup, and a `pread` for a third |
| Watches | 10% | 0.06 | A match and a copy |
| Decoding, apply, memtable, flushes | 15% | 0.11 | 6 µs a write |
| Compaction | 0-5% with 1 GB, over 20% with 20 GB | 0.13 | 7 µs a write with Pebble |
| Log, peers, the store's client | 12% | 0.06 | |
| Scheduler, allocation and other | 11% | 0.05 | |
| Total | | 0.9 | So 4.5 cores for five members |

The shares are rounded from two profiles on a busy machine. Such a profile hides one cost: a process that waits for a processor seldom sleeps, so it seldom has to be woken.
There a member's share of 2x took 1.8-1.9 cores, and on the idle machine 2.76.

## Changes

`bench` with 1 GB, as in [the manual](../docs/performance.md), on an idle 32-core AMD EPYC machine. Each cell is one run of 8 s: write p50 / p99; read p50 / p99 in ms; cores of five members.
Every row has the new generator, the small changes below, and the other changes of that time.

| Variant | 2x | 4x |
|---|---|---|
| Input read as it arrives, as before. The host took over a core | 70 / 130; 51 / 113; 16.6 | |
| Input in batches 2 ms apart. The host took 0.3 core | 54 / 87; 40 / 65; 12.3 | Not sustained: 95 / 328; 75 / 332; 17.9 |
| Batches 1 ms apart | 53 / 84; 39 / 61; 12.2 | |
| 2 ms, and the responses to reads spaced | 53 / 83; 47 / 70; 10.8 | 61 / 97; 54 / 89; 15.7 |
| 2 ms, and a profile-guided build | 54 / 85; 39 / 61; 11.3 | 67 / 107; 49 / 84; 16.3 |
| 2 ms, and `GOMAXPROCS=4` instead of 8 | 54 / 83; 40 / 61; 10.8 | At 3.5x: 60 / 101; 45 / 81; 14.2 |

Batching and spacing used to start when a member used half of its processors. Five members with eight processors each reach that on 21 cores only when those are saturated.
The first row overstates the gain of batches, because of the host.

| Decision | Reason |
|---|---|
| Batches 1 ms apart from 18,000 calls a second | That is above a member's share of 1x, so the headline latency does not pay for them |
| Batches 2 ms apart and spaced reads from 40,000 | At 4x they also lower the write latency. At 2x they would save 1.5 cores and add 7 ms to a read, on processors that are 70% idle |
| `cmd/tailrace/default.pgo` | 7-8% of the CPU time. A first build takes about twice as long, so the cluster tests build without it |
| `GOMAXPROCS` stays | Fewer processors save 12%, probably because fewer threads wake and spin. Admission and the worker counts take it for the number of cores, so it cannot follow the load |

The profile merges 10-20 s each of members under the reference load, with and without TLS, authentication and data beyond the caches.
To renew it, build with `-trimpath`, run the test bed with `--profile`, and merge the results with `go tool pprof -proto`. It tolerates changes to the code.

The small changes were sized by their share of the profile before them. None was timed alone, because each is below the spread between runs.

| Change | Share before |
|---|---|
| A connection's first 14 streams are in an array instead of a map | 2.3% |
| Ranges, decoders and store requests grow their stacks in one step | 2-4% |
| A call reaches its budget and address without the chain of contexts, and connections share their common header strings | About 3% |

## Result

Three alternating runs against release 0.3, with the new generator for both, 5 s of warm-up and 15 s at each scale. Times are p50 / p99 in ms. No run had a wrong answer.
The host took up to 0.6 core on average, least in this build's first run.

| Build | Load | Write | Default read | Cores of five members |
|---|---|---|---|---|
| 0.3 | 2x | 68-72 / 103-116 | 48-53 / 87-102 | 15.4, 14.0, 14.5 |
| This | 2x | 54-55 / 87-91 | 39-41 / 62-67 | 11.6, 12.7, 13.0 |
| 0.3, one run | 4x | 94 / 389 | 78 / 393 | 18.6, not sustained, with 175,000 errors |
| This | 4x | 64-76 / 98-125 | 55-67 / 90-121 | 16.1, 17.2, 17.5, sustained each time |

**4x is met, and 9.5 cores at 2x is missed:** the ratio of the medians is 0.88, where the target needs 0.69. The latencies also gain from changes to the log.
The profile-guided build's gain rests on one run, and these runs do not confirm it. What is left is the flat profile above, and the wake-ups that `GOMAXPROCS=4` and spaced reads avoid.
The load above 4x and five members with 20 GB were not measured.

**A zone dies.** Three of seven members were killed at 2x and kept down, on 21 cores. Two runs, of which the first had an earlier build. The target for the worst second's p99 was 150 ms.

| Clients | Write | Default read |
|---|---|---|
| All | 186, 215 | 279, 311 |
| Those of the other zones | 128, 121 | 97, 102 |

One second was slow, and 698 and 758 writes in flight lost their connection. The miss is that of the 1,714 clients that move, each of which also resumes 62 watches. It was not profiled.

## The generator

It used about 57 µs for each request. A read passed through three goroutines, x/net's header encoder kept two maps for each connection, and each connection had its own buffers.
Now a dispatcher sends a read itself, and the goroutine that reads the response checks it. Sockets are read through `netpoll`, from 100,000 arrivals a second in batches.
It takes 42-46 µs at 2x and 31-33 at 4x, of which over 40% is the kernel. A first version with a dispatcher for every two processors fell behind while it used 41% of them.

## Compaction

Each compaction of level 0 rewrites the base level, so its cost for each write is inverse to the number of flushes that it merges.
`BenchmarkOverwrite` with 5 million keys, 5 million writes at 36,000 a second, and all variants at the same time on copies of one database, one run:

| Flushes merged | µs of CPU time for each write, all storage | Disk over logical size | `BenchmarkMix`, uniform keys, µs |
|---|---|---|---|
| 8, as before | 32.7 | 0.86 | 33.3 |
| **16** | 24.9 | 0.90 | 30.8 |
| 16, with a base level of 512 MiB and a multiplier of 4 | 24.8 | 0.94 | |
| 24 | 20.3 | 1.09 | 30.6 |

24 was rejected, although it is cheapest here. Every scan that misses the key lists seeks in each sublevel, also on the apply path, and that cost was not measured alone.
A member with memtables below 64 MiB or a disk below 16 GiB keeps 8. The depths at which writes wait, and at which the writer stops flushing for removed rows, moved with it.
An [earlier comparison](member-profile.md#tried-and-not-kept) found 16 worse, but its two runs were on different machines.

## Data larger than the caches

One member's share of 2x with 5 GB in `--memory-mib 1536`, with TLS and a user for each client, took 2.7 cores on the busy machine. The files were in the page cache.
Compaction was 8% of the profile, lookups in Pebble 4%, garbage collection 4%, `pread` of values 2%, TLS 5% and authentication 6%.
A default read checks its token twice, before admission and after its barrier. An identity that is cached for each connection would save an estimated 2%, and was not built.

## Not built

| Option | Share of the profile that it could remove | Why not |
|---|---|---|
| No copy of an event whose batch is mostly events | 1.2% | It is the fix of [a crash loop](bugs/4.1-events-keep-batches.md) |
| Hand-written codecs for `Range` and `Put` | About 1.5% | A further parser of client input |
| Watch streams without a goroutine | 2.5% | |
| Fewer acknowledgements, with `MSG_PEEK` | 3% | [Measured before](hot-path.md) without a gain |

## `etcdctl check perf --load l`

It reached 3,000 writes a second, where it expects 7,200 of 8,000. The limit is the tool's: one goroutine takes tokens from a `rate.Limiter` with a burst of 1.
An idle Go process sleeps for at least a millisecond, and the tokens of that time are lost. Tailrace answers in groups, once for each commit, so the process is idle for longer than with etcd.

| etcdctl 3.7.4, runs of 10 s on a busy machine | Three members, store at 20-80 ms | One etcd 3.4.16 on tmpfs |
|---|---|---|
| As it is | 3,899 | 5,627 |
| With a burst of 32 | 6,683 | 7,878 |

The second limit is that of 500 clients which each wait for their write: 7,200 a second need a mean latency of 69 ms.
