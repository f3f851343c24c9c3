# Wake-ups, cache misses and page faults of a request

This continues [request-cost.md](request-cost.md). The target is 9.5 cores for five members at 2x, or 0.69 of release 0.3 in the same run.

## Profile before

`perf record -e cpu-clock -g` of one of five members at 2x, on an idle 32-core AMD EPYC virtual machine. It sees the kernel, which Go's profiler does not.

- **The first use of a page explains most of the spread between runs.** In two consecutive windows of one cluster, `clear_page_erms` took 0.12 and 0.54 core of a member, and the five used 13.7 and 14.7 cores with the profiler attached.
  A heap with `GOGC=800` grows for about a minute, and the likely cause of the high cost is that the host has to back each new page. Windows spread over 100 s took 11.3-11.8 cores.
- A member switched threads 8,500 times a second. The scheduler and its futex calls were a tenth of its time.
- With the profile-guided build, `sha256.Sum256` allocated for each lookup of a head. The fingerprint has since become SipHash.

## Variants that lost

A throwaway build changed its variant every 2 s on all members, in a random order, for four cycles. Latencies are means inside a member, in ms.

| Variant at 2x | Cores, each window | Thread switches a second | TCP segments a second, all processes | Write; read |
|---|---|---|---|---|
| None | 11.3-11.8 | 8,500 | 459,000 | 53; 38 |
| `GOMAXPROCS=4`, which also spaces some reads | 9.9-12.4 | 6,900 | 423,000 | 53; 43 |
| `GOMAXPROCS=3` | 9.6-10.3 | 4,300 | 397,000 | 56; 50 |
| `GOMAXPROCS=2` | 7.9-8.7 | 1,500 | 371,000 | 86; 78 |
| Responses to reads are spaced | 10.8-11.3 | 8,600 | 409,000 | 52; 46 |
| Events wait 10 ms for a response to join | 10.7-12.4 | 8,400 | 456,000 | 52; 38 |
| The same with 20 ms | 11.4-12.4 | 8,600 | 428,000 | 54; 39 |
| CUBIC instead of BBR | 12.1-13.1 | 8,600 | 461,000 | 52; 38 |
| Input batches 2 ms apart | 11.0-12.8 | 8,300 | 459,000 | 52; 38 |
| The poller reads the sockets itself | 11.2-11.8 | 8,500 | 455,000 | 52; 38 |
| One worker and one flusher | 11.1-14.2 | 9,100 | 450,000 | 52; 39 |
| That, events after 20 ms, the poller's reads, CUBIC and `GOMAXPROCS=3` | 8.7-9.8 | 4,500 | 358,000 | 54; 54 |

The first guess was a governor that lets `GOMAXPROCS` follow the load. It would reach the target, but only by adding 12-16 ms to each read while half of the cores are idle. So it was not built.

## Changes

**None was timed alone**, because each is below the spread between runs. The shares are from the profile above, with its page faults, and bound each gain.

| Change | Share of the work that it shortens |
|---|---|
| A few workers deliver a batch of events, instead of each stream's goroutine. A stream that waits for 4 ms is woken as before | 2% in `select` and wake-ups, and the cache misses within 5% |
| A connection's state is prefetched during its `read`, and that of released reads in groups of 16 | The cache misses within 20% |
| A read of one key is decoded, and a range encoded, without the generated code. A read reuses its query | 3% |
| The worker that answers reads writes them too, and the spacing timer's goroutine is the flusher | A part of the scheduler's 8% |
| `default.pgo` also has 90 s of profiles of three members with these paths, at 0.5x | |

Not built: small ranges without a goroutine, whose disk reads would delay the other reads of their batch; and events that share their batch's memory (1%), which would weaken [a fix](bugs/4.1-events-keep-batches.md).

## Result

`scripts/benchmark capacity` on the idle machine, 12 s at each load, with this build's generator. No run had a wrong answer. Times are p50 / p99 in ms, and `docs/capacity.csv` has each run.

| Build | Load | Write | Default read | Cores of five members |
|---|---|---|---|---|
| 0.3, three runs | 2x | 68 / 102-106 | 48-49 / 87-90 | 14.0, 13.9, 13.8 |
| This, alternating with those | 2x | 52-55 / 85-88 | 38-39 / 59-64 | 11.2, 11.9, 12.1 |
| This, one run each | 3x | 60 / 135 | 53 / 128 | 14.4 |
| | 4x | 62 / 109 | 53 / 98 | 14.9 |
| | 5x | 82 / 137 | 69 / 127 | 18.1 |
| Before these changes, one run on another machine, with the profiler | 4x | 77 / 130 | 68 / 123 | 18.2 |
| | 5x | 137 / 244, with 117,000 errors | 125 / 238 | 19.2 |
| etcd 3.7.4 | 0.5x | 3 / 28 | 3 / 42 | 18.2 |
| | 0.7x | 7 / 116 | 9 / 168 | 19.5 |

**5x is sustained, which is seven to ten times etcd's load. The target at 2x is missed:** the ratio of the medians is 0.86, against 0.88 before and a target of 0.69.
The estimate from the profile had been 10 cores, and no gain at 2x exceeds the spread. The gain at 4x and 5x rests on single runs, and includes the other changes of that time.

The bottleneck at 2x is the cost of small batches, not the work for a call: 1x takes 9.6 cores, 2x takes 11.9 and 4x takes 14.9, so a further 1x costs only 1.5-2.3.
A further run at 2x had 11.9 cores, of which 4.6 in the kernel, and still 8,800 thread switches a second in each member. So the saved hand-offs saved no switch.
The job ended before it printed this build's profile. That of the build before, in cores of one member and with 0.54 of page faults spread over the rows:

| Work | Cores |
|---|---|
| Socket writes, which on loopback include the receiver's TCP work | 0.52 |
| Socket reads, of which 0.065 send acknowledgements, and the poller | 0.20 |
| HTTP/2, decoding, admission | 0.39 |
| Answers to reads and writes | 0.45 |
| Watches | 0.34 |
| Decoding of batches, apply, Pebble | 0.45 |
| Log, peers, the store's client | 0.39 |
| Scheduler, stack growth, garbage collection and other | 0.39 |

Data larger than the caches was not measured again, nor any load above 5x. At 5x before these changes, the generator used 10.7 of its 11 cores.

## Interfaces

`go test ./tests/interfaces -run '^$' -bench .` times reads, lists, puts, transactions and events on one member, whose store has no latency.
These are single runs of 0.2 s on four cores of a busy machine, with TLS and authentication, so only large ratios mean something.
Each cell is one caller's p50 in ms; then the member's CPU time in µs for each call of 16 callers.

| Call | gRPC | Go client | Proxy | JSON |
|---|---|---|---|---|
| Stale read of 100 B | 0.17; 27 | 0.28; 37 | 0.55; 65 | 0.29; 65 |
| Default read | 1.7; 153 | 2.3; 158 | 1.6; 286 | 1.5; 168 |
| Put of 100 B | 2.1; 218 | 1.9; 309 | 2.0; 404 | 1.6; 320 |
| Transaction of 100 puts | 8.8; 1,530 | 5.9; 1,259 | 4.4; 1,572 | 4.2; 2,517 |
| Stale read of 1 MB | 4.5; 2,121 | 4.2; 1,695 | 7.4; 1,588 | 14.7; 2,533 |
| Stale list of 1,000 keys | 2.2; 1,310 | 2.0; 1,300 | 3.9; 1,274 | 7.2; 1,782 |

- **The worst gap was JSON.** A list cost the member 3.4-4.3 times the CPU time of gRPC, and now 1.4. The gateway encodes ranges and events itself: by `BenchmarkEncodeMessage`,
  10 times as fast as protojson for one small key, 12 for 1,000 and 4 for 1 MB. Most of a JSON caller's latency is now its own decoder.
- An event of 1 MB for 16 JSON watchers still costs 135 ms of CPU time, against 31-55, because it is converted for each.
- The proxy takes 0.3-0.5 ms of CPU time for a small call. Its profile is flat: grpc-go's server and client.
- One writer of 1 MB values starts at 130-190 ms for each, and had a p50 of 22 ms over 600. That matches the start of the gate for heavy writes at 8 MiB/s, and was not examined further.
