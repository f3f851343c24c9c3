# The time between the simulation and real processes

Times are p50 / p99 in ms, unless they are called means. [identity-check-sharing.md](identity-check-sharing.md) has the change that gained most, and [latency-tuning.md](latency-tuning.md) has later attempts.

## Figures

An idle 32-vCPU AMD EPYC virtual machine, the commands of `scripts/benchmark` with shorter runs, three alternating rounds, and one generator.
0.3 was built with the precise store described below. No run had an error or a wrong answer. The first three rows are from runs of 20 s on the release's code.
The 5 ms rows are from runs of 8 s, and 3 s for one client, a few commits earlier. In their first round, given last, the host withheld 3-6% of the processors' time.

| | 0.3 | Now | Target |
|---|---|---|---|
| Write at 1x | 65.5 / 103.4, 63.0 / 97.3, 63.5 / 99.3 | 49.7 / 81.9, 49.7 / 80.9, 48.6 / 80.9 | 44 / 72, **missed** |
| Default read at 1x | 47.1 / 86.0, 45.1 / 84.0, 45.6 / 82.9 | 35.8 / 56.8, 36.4 / 57.9, 35.3 / 57.3 | 33 / 50, **missed** |
| Requests, dollars a month | 4,286, 4,321, 4,328 | 4,620, 4,614, 4,578: 6.8% more | At most 6% more, **missed** |
| Write with one member cut off, simulated | 86 / 120 | 57-59 / 86-90 | 58 / 88 |
| Write at 1x on a 5 ms store | 9.3 / 14.6, 9.2 / 13.8, 11.5 / 20.0 | 9.5 / 15.1, 9.1 / 13.7, 9.3 / 15.4 | 8.5 / 12, **missed, no gain** |
| One client's write on that store, p50 | 7.6, 7.3, 8.3 | 7.4, 6.8, 7.1 | 6.5, **missed** |

The added GETs are 5.7% of the bill. The rest is four more PUTs and listings a second, whose source was not found.
The first working version, `9e7989b`, gave 279 / 582 for writes and 128 / 270 for reads, on 17.3 cores against 12.0, for $10,207, in one run with its own store.

## Where the time goes

The simulation gives 43.3 / 70.5 for a write. These means are from the stage metrics and temporary timestamps in members and store, in one run at 1x that gave 48.6 / 81.9.

| Stage of a write | Mean | Floor of the schedule | The rest |
|---|---|---|---|
| Wait for the next position | 10.7 | 10.6 | |
| Gather | 1.5 | | Compression 0.35, then hops of 0.3-0.45 for the proposals and the notice |
| Store | 32.4 | 30.0 for the fastest of five | 1.3 of HTTP: 0.47 to the handler, 0.5 of late timers, 0.25 back. Then the announcement, and the wait for lower positions |
| Apply | 3.3 | | Apply 1.3. The identity proof 1.3, because it is the later in 26% of the batches, by 5.0. Waking the callers 0.7 |
| Respond and flush | 0.8 | | One system call for each connection |
| The generator and its socket | about 1 | | By difference |

A read has 31.4 at the store, 1.4 until the entries below its proof are committed, 1.1 behind apply, 0.6 before its request to the prober, and 0.7 to respond.

No stage dominates. The simulation has no processor time, and on this machine each hop between processes costs 0.2 ms even when idle.
All seven members apply, respond and send events at the same moments, so their threads spent 5.5 s a second in run queues, with only 12.4 of 22 cores in use.
That gives every hop a p99 of 2-4 ms, and most of the 8 ms by which the p99 exceeds the simulation's. The protocol's own step takes 0.03 ms, and its inputs wait 0.04.

On the 5 ms store the means are 1.1 for the position, 0.9 to gather, 6.2 at the store, and 0.7 to apply and respond. Its latency is constant, so the identity check had cost it nothing.
One client's write has 5.8 in the request as the member sees it, 0.2 to start it, 0.3 for the proof, and the client's own round trip.

## What was tried

| Change | Gain by itself | Kept |
|---|---|---|
| The development store arms a timer descriptor, because Go's timers are up to 1 ms late in an idle process | Its lateness falls from 0.5-0.6 to 0.12-0.15 ms when idle. 0.3's sequential write goes from 7.8 to 7.3-7.6. This corrects the instrument, not the product. | Yes, and given to 0.3 in the table |
| A sole writer claims its position at once, and replaces the last racer | 7.4, 7.6, 7.2 without it; 7.1, 7.4, 6.8 with it. Simulated with 1 ms between members, a write takes exactly the store's latency. | Yes |
| `GOMAXPROCS` 3 or 12 instead of 6 | 49.7 / 79.9 and 49.7 / 78.8, one run each. The wait only moves between Go's queues and the kernel's. | No |
| 3% fewer read probes | 30 GETs a second less. No change of latency was measurable. | No, although three rounds with it gave a bill 4.7% above 0.3's. With it, one case of `TestCoreStaysNearTheStore` had 1.33 copies against a limit of 1.3. That is noise: other seeds gave 1.16-1.34 before these changes. |

| Not built | Reason |
|---|---|
| 15 identity checks for a position | 0.9 ms in the simulation, for another 6% of the bill |
| Apply the gathered entry while its PUT is in flight | Results depend on the winner's timestamp, and the proof would hide much of the 1.3 ms |
| One racer at twice the rate of positions on the fast store | 0.5 ms at p50, but each lost PUT would stall all writes, and the messages would double |
| Proof requests every 0.5 ms | 0.25 ms for reads, for 6,000 more messages a second |

Wrong guesses: that the protocol's task was short of processor time, and that holding only the acknowledgement would also gain without a fault.

## A second account, by position

Timestamps in members and store follow each position from its opening to the release of its writes. One run of 10-14 s for each column, on the idle machine, while the host withheld 0.65 core on average. Means in ms.
*Pinned* gives each member three cores of its own, and the store two.

| Step | 1x | 1x, pinned | 5 ms store, 1x | 5 ms store, one client | Bottleneck |
|---|---|---|---|---|---|
| Wait for the next position | 10.7 | 10.8 | 1.1 | 0.1 | The PUT budget |
| Compress the batch | 0.39 | 0.37 | 0.13 | 0.08 | zstd |
| Until the winner claims | 2.04 | 1.51 | 0.64 | 0.35 | The slowest of six peers: two hops and its compression |
| Until the HTTP request | 0.66 | 0.59 | 0.35 | 0.45 | A new goroutine, MD5 and the AWS SDK |
| Until the store's handler | 0.76 | 0.60 | 0.37 | 0.28 | Three goroutines and one process wake up |
| **The store's delay, for the winner** | 30.25 | 30.56 | 5 | 5 | The fastest of five |
| The store's late timer, and its commit | 0.59 | 0.42 | 0.27 | 0.20 | The instrument |
| Until the winner knows | 0.40 | 0.33 | 0.37 | 0.42 | `net/http` and the SDK |
| Announcement | 0.51 | 0.42 | 0.34 | 0.13 | One hop |
| Lower positions | 0.23 | 0.19 | 0.03 | 0.01 | |
| Delivery and apply | 1.52 | 1.21 | 0.36 | 0.17 | 190 writes in one goroutine |
| Identity proof | 1.25 | 1.48 | 0.08 | 0.11 | The fastest of ten GETs |
| Wake the callers, respond, flush | 1.3 | 1.4 | 0.4 | 0.2 | The same commit wakes hundreds of watch streams |
| **The generator's p50 / p99** | 50.7 / 84.0 | 49.7 / 79.9 | 9.9 / 15.7 | 7.7 / 9.5 | |

The schedule alone takes 41 of the 44 ms that the target allows, and the proof 1.3. The other 8 ms are ten steps, of which the largest takes 2, so no single change reaches the target.
Seven members at a twentieth of the load gave 46.1 / 71.7 and 33.3 / 49.7, in one run of 4 s on the shared machine: about half of the gap is wake-ups, and half is work and queues.
The simulation with 1.4 ms more for each request and 1.8 ms for each apply gives 46.1 / 75.1 and 33.5 / 51.5, against 43.2 / 70.8 and 31.5 / 48.5 without them.

A third of the single client's writes in that column lacked the sole writer's shortcut, because the peers' write rates still held the preload. After a warm-up of 4 s nearly all have it.
What remains above 5 ms is 1.35 in the SDK, `net/http` and the store, and the client's own round trip.

**A short run's bill includes the preload's checkpoint.** The store counted 17 chunks a second, and as many GETs: 5% of the bill while the upload lasts. Its share of the window probably explains the four further PUTs above, which the runs below lack.

| Change | Gain by itself | Kept |
|---|---|---|
| Probes aim at an open position for 6-12 ms after its opening, instead of 0-12 | Simulated with those delays: reads 33.5 / 51.5 to 33.3 / 50.2. Never aiming at one gives 34.2 / 56.2. | Yes, scaled by the spread of the store's PUTs |
| Eight identity checks instead of ten | $99 less, or 2.3%; writes 45.9 / 74.1 to 46.6 / 74.2 | Yes, because the p99 is the main figure and the bill has a limit |
| 14% fewer probes instead | $120 less; reads 0.5 / 0.7 slower | No |
| Thirteen checks | 0.6 at p50, for $144 | No |
| Six racers | Simulated writes 46.9 / 74.6 and reads 33.0 / 49.1, against 45.9 / 74.1 and 33.4 / 50.6. One real run had 50.7 / 79.9 and 35.3 / 53.2. | No: writes gain nothing, and the store receives a fifth more bytes |
| Four racers | Writes 45.4 / 75.7, reads 34.3 / 55.3 | No |
| Watch events wait 1 ms, so that responses go first | The callers wake after 0.29 instead of 0.55 | No: every event would pay four times the gain |
| The claim's goroutine starts last, so that it runs first | None measurable | No |
| One racer on the 5 ms store | 11.0 / 211 in one run, in which the store's process was up to 77 ms late | No |
| A distant follower samples the store with the first bytes of an entry | Copies of the log that cross to its region: 1.07-1.37 to 1.03-1.06, over six to eight seeds | Yes |

A path around the SDK would save about 0.5 ms in each row, by the times above. It was [built once](object-store-client.md#the-sdks-middleware-stack) and deleted, and no cloud service is at hand to test a second one.

## Figures after these changes

The idle machine, three alternating rounds with one generator, and no error or wrong answer. Runs of 10 s after 5 s of warm-up, and of 8 s after 4 s for the first working version, which has its own store.

| | `9e7989b` | 0.3 | Now | Target |
|---|---|---|---|---|
| Write at 1x | 291 / 631, 274 / 590, 274 / 590 | 65.5 / 99.3, 61.4 / 97.3, 63.5 / 98.3 | 50.7 / 84.0, 49.7 / 78.8, 49.2 / 80.9 | 44 / 72, **missed** |
| Default read at 1x | 137 / 274, 126 / 262, 124 / 260 | 47.1 / 84.0, 43.5 / 82.9, 45.6 / 85.0 | 36.4 / 58.4, 34.8 / 52.7, 35.3 / 54.3 | 33 / 50, **missed** |
| Requests, dollars a month | 10,366, 10,303, 10,263 | 4,438, 4,444, 4,445 | 4,487, 4,533, 4,535: 1-2% more | At most 6% more |

Writes are as fast as before these changes, and the median read p99 is 3 ms lower, which is within the range. Without a checkpoint, the simulation's bill is 3.6% above 0.3's.
The 5 ms rows were not measured again, apart from the instrumented run above.
