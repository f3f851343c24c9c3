# Tuning that gained nothing

This continues [real-process-latency.md](real-process-latency.md), which left writes at 49-51 / 79-84 (p50 / p99 in ms) against a target of 44 / 72, and 2-4% of the allowed bill unspent.
**None of these changes is in the release.** No single one gains more than the noise at p99.

## Spending the rest of the bill

`BenchmarkSimulatedLatency/default/before`, the mean of 12 fresh seeds of 60 s. The standard error is 0.05 at p50 and 0.1-0.2 at p99. The simulation has no checkpoints.

| Variant | Write | Read | Dollars a month |
|---|---|---|---|
| As released: 94% of the PUT budget for claims, five racers, eight identity checks | 43.8 / 70.7 | 31.4 / 47.5 | 4,301 |
| 98% for claims | 43.4 / 70.7 | 31.4 / 47.8 | 4,447 |
| That, paid for with six checks | 44.6 / 70.8 | 31.4 / 47.7 | 4,345 |
| 98% for six racers | 44.8 / 70.9 | 31.1 / 46.8 | 4,338 |
| Ten checks | 43.2 / 71.1 | 31.4 / 47.7 | 4,400 |

The guess was 0.8 ms at p99 for the shorter interval. It gains none, probably because a slow position then holds back the next one more often. The schedule is at a flat optimum.

## Scheduling on real processes

A throwaway build changed its variant every 4 s on all seven members, at the reference load on a 32-core AMD EPYC virtual machine.
Its store drew a claim's latency from the position modulo 186, so that every window had the same draws. The p99 is thus comparable only within this table.

The host withheld 1.4 cores on average, and in 24 of the 54 windows the mean rose by up to 15 ms whatever the variant. The table has the other 30, which were chosen by their time, after the run.

| Variant | Write mean, each window | Write p99 |
|---|---|---|
| None | 50.0, 51.1, 50.4, 50.0 | 79, 82, 79, 79 |
| A: proposals are decoded 5 ms after their arrival and in one task, so that they do not compete with the claim | 49.6, 50.9, 50.5, 49.9 | 79, 81, 80, 79 |
| B: the worker that answers writes also writes their sockets | 49.6, 49.5, 53.9 | 79, 78, 160 |
| C: the protocol's task yields to its claim before it sends the notices | 49.7, 50.8 | 79, 85 |
| D: apply releases its callers and yields before it publishes events | 50.7, 49.7, 50.3 | 79, 78, 78 |
| A to D, and one worker for events | 50.0, 49.9, 48.6, 49.6 | 79, 77, 77, 77 |
| Events wait 2 ms | 49.4, 49.9, 50.1 | 79, 78, 78 |
| Input batches 1 ms apart, as at 2x | 51.2, 51.1, 51.3 | 81, 80, 79 |
| 98% of the PUT budget for claims | 51.2, 50.7, 49.1, 50.5 | 81, 84, 77, 79 |

Five changes together may gain 0.9 ms in the mean and 2 at p99, but their range overlaps that of no change, and the run was not repeated. They are the first thing to measure again. B would also end the merging of responses under load.
Input batches save 1.9 of 11.4 cores at 1x, and cost 0.8 ms.

At 2x on five members, A with one worker for events gave a mean of 53.7 against 54.8, a p99 of 85.5 against 86.5, and 11.0 cores against 11.2. These are medians of six and five windows, with standard errors of up to 0.4, 1.4 and 0.3.

## Memory

| Guess | Result |
|---|---|
| The first use of a huge page stalls the write path while the heap grows | With the heap populated at the start: 50.2 / 81.9 and 49.2 / 78.8, against 49.7 / 79.9 without. A second run without, the machine's first, had 55.3 / 99.3. That is no clear gain for 4.9 GB a member. |
| Garbage collections make the p99 | A member collects once in 50 s, for 40-47 ms, with pauses of at most 2 ms. That is 0.1% of the time, so no setting was tried. |

The build already has a profile for the compiler. At 2x, a third of a member's CPU time is system calls, and no other function has over 5% by itself.
