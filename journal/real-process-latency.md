# The time between the simulation and real processes

Times are p50 / p99 in ms, unless they are called means. [shared-identity-check.md](shared-identity-check.md) has the change that gained most.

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
