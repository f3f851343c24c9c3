# The order of responses, and the regressions against 0.1.2

## Problem

On VMs, the build after [hot-path.md](hot-path.md) used a quarter more CPU time than 0.1.2 at 1x, and at 2x had a write p99 of 125-143 against 106-113.
The guess was that both came from reading input in batches only on busy processors. That guess explained a third of the first, and none of the second.

## Method

As in [hot-path.md](hot-path.md#method): a throwaway build changed its variant every 2 s, on all members at once and in a new random order for each cycle.
The probe sent 500 writes and 500 reads a second on 28 connections. Times are in ms, and cores are those of one member.
The hosts took 0.2-0.9 core from the mean member, so only figures of one table can be compared. Equal variants differ by about 2 ms in the mean, 8 ms at p99 and 0.1 core.

## Where the CPU time went

Profiles of seven members at 1x, taken 30 s apart on the same VMs:

| Cores of a member | 0.1.2 | Then | Cause |
|---|---|---|---|
| The scheduler and its futex calls | 0.17 | 0.29 | A wake-up for each request, and for each request to the prober |
| The poller and reading input | 0.26 | 0.38 | No batches |
| The log's protocol | 0.06 | 0.12 | 1,000 requests a second to the prober. A third of the increase was the stage metrics' scan of the pool, which now covers only own batches |
| Socket writes | 0.15 | 0.20 | No burst wait at this rate |
| All | 1.53 | 1.90 | |

## Each change alone

Seven VMs with 1 GB. Cells are write mean / p99; read mean / p99; cores. Each variant had 8 s at 1x and 2x, and 6 s at 3x.

| Variant | 1x | 2x | 3x |
|---|---|---|---|
| As it was | 71 / 112; 58 / 91; 1.91 | 89 / 145; 76 / 128; 2.44 | 104 / 168; 88 / 156; 3.08 |
| CUBIC instead of BBR, which changed nothing and shows the noise | 70 / 106; 59 / 88; 1.81 | 84 / 131; 71 / 120; 2.40 | 105 / 160; 90 / 139; 3.06 |
| Input batches at any CPU use, 2 ms | 75 / 120; 61 / 97; 1.71 | 86 / 135; 75 / 126; 2.34 | 104 / 162; 90 / 139; 2.66 |
| The same, 1 ms | 71 / 118; 58 / 91; 1.54 | 87 / 139; 75 / 122; 2.44 | 105 / 158; 90 / 135; 2.70 |
| Burst wait from 5,000 messages a second | 69 / 110; 58 / 88; 1.78 | | |
| No burst wait | | 83 / 131; 70 / 119; 2.43 | 102 / 176; 87 / 150; 2.92 |
| No spacing | | 81 / 131; 67 / 114; 2.41 | 102 / 150; 88 / 133; 3.14 |
| No shared probes | 70 / 112; 62 / 96; 1.77 | 82 / 133; 74 / 117; 2.41 | 98 / 145; 87 / 135; 3.01 |
| Requests to the prober 3 ms apart | 71 / 120; 58 / 97; 2.05 | 84 / 131; 71 / 116; 2.39 | 103 / 168; 90 / 143; 2.94 |
| Writes' responses skip the queue | 69 / 110; 58 / 87; 1.81 | 81 / 130; 71 / 121; 2.43 | 94 / 158; 84 / 154; 2.88 |
| Writes, reads and events in that order, all spaced | 69 / 106; 56 / 88; 1.79 | 81 / 131; 72 / 121; 2.58 | 98 / 150; 85 / 137; 3.07 |
| That, and events wait 10 ms for a response to join | 70 / 109; 58 / 91; 1.88 | 81 / 129; 69 / 113; 2.39 | 98 / 164; 84 / 141; 2.92 |
| **That order, and only events spaced** | 71 / 111; 59 / 92; 1.79 | 80 / 130; 67 / 115; 2.48 | 98 / 158; 84 / 143; 3.01 |

The stage metrics are more precise than the probe. From 2x, a write's response waited 6.0-8.1 ms in the stage `flush`, behind the watch events of its own commit,
and a read's 7-9 ms. With only events spaced they wait 0.7-1.3 and 1.3-2.1. It is the largest stage that the member controls.

Spacing exists for the limit of a link, so it was also measured there, in windows of 8 s. The generators were offered 4x and fell far behind.

| Variant, without the burst wait except in the first row | Write mean / p99 | Read | Socket writes a second |
|---|---|---|---|
| As it was | 93 / 178 | 80 / 160 | 20,000 |
| No spacing | 92 / 178 | 78 / 166 | 28,700 |
| Ordered, no spacing | 94 / 186 | 82 / 184 | 29,400 |
| Ordered, reads and events spaced | 88 / 162 | 77 / 145 | 22,000 |
| **Ordered, events spaced** | 89 / 152 | 75 / 141 | 26,400 |

On the test bed at 10x, where CPU time is the limit, spacing the reads too saves writes: 29,800 a second and 4.71 cores, against 43,400 and 5.12, at the same read latency.

## Decisions

| Mechanism | Decision |
|---|---|
| Order | Two lists: urgent and spaced. A third, for writes before reads, would gain under 1 ms |
| Spacing | Always for streams, for reads while half of the processors are in use, and never for writes. It delays an event by about 3 ms at 1x. The threshold of 35,000 messages a second is gone |
| Burst wait | Deleted. 26a32ec has it |
| Input batches | Unchanged. At 1x, batches 1 ms apart save 0.2-0.3 core, and add 0.8 ms to every request. Latency is the main job, and the CPU time is level with 0.1.2 without them |
| PUT budget | Openings use 94% instead of 90%. At 96% the simulated write gained 0.8 / 0.9, but real members send up to 12 PUT/s more than planned |
| GET budget | 835 a second instead of 700. The simulated read goes from 32.2 / 49.9 to 31.4 / 48.4. Both budgets together add about $270 a month to a cluster that is always busy |

The CPU time is level mostly because of huge pages, which came at the same time. The wake-ups above are still spent.

The rule of [hot-path.md](hot-path.md) removed 550 lines and 28 constants from the server, and spacing brought 90 and 7 back. This change adds 49 lines and removes 4 constants.
So the server lost about 410 lines and 25 constants, where the review expected 2,000 and 40: the gRPC server and batched polling stayed, because they passed the rule.

## Tried without a gain

| Change | Result |
|---|---|
| Batches 250, 500 or 1,000 µs apart, on a `timerfd` | VMs at 1x: 1.91, 1.84 and 1.83 cores against 1.92. On the test bed no saving was visible. `time.Sleep(1ms)` saves more, because it really lasts 1.6 ms |
| The poller reads the sockets itself | 1.44 cores against 1.44 |
| Racers wait 5 ms for proposals | VMs at 1x: write mean 72 against 68 |
| Racers wait 14 or 18 ms, or three times the peers' usual delay | 1x: 69 against 68, and 80 against 82. 2x: 76 against 77. 2.5x: 91 against 90. The store stage loses what gathering gains |
| Three or four racers at 2x | Write mean 80 and 76 against 77 |
| One racer on a 5 ms store at `--put-budget 1000` | 8.4 / 11 against 9.2 / 13, for 0.4 core more, and no hedge for a lost PUT. Not kept |

## What bounds the targets

**The VMs.** A cluster with no load but the probe had a stale read of 2.6 / 14, a write of 57 / 88 and a read of 44 / 73, in one run of 3 s. Both p99s are already above the targets of 85 and 70.
A write makes seven one-way trips, and gathering waits for the slowest of six. At 1x its stages are: queue 11, gather 8-9, store 39-42, apply 3, flush 0.4.
On the test bed, gather is 1.7 and store 32.

**The test bed.** The simulation, with no CPU time and no network, gives a write 41.5 / 71. The member adds gather 1.7, HTTP and the announcement 1.5-2, apply 2.1 and the response 0.7.

**The stale reads' tail** is the guest kernel's run queue. A member that uses 1.4 of its 8 processors has threads waiting for one for 0.87 s in each second (`/proc/PID/task/*/schedstat`); at 5 cores it is 0.24 s.
These kernels start with `sched_vcpu_pack=15 preempt=none` and tick every 4 ms, so they appear to pack threads onto few processors, and a woken thread waits for the tick.

| Test bed, 1x | Stale read p99, each run | Kept |
|---|---|---|
| Nothing, or the order alone | 4.2, 4.4, 4.4 | |
| Spaced events | 3.4, 3.7 | Yes |
| `sched_yield` after every 4 or 8 writes | 2.8, 3.3 | No: it serves one kernel's setting, and gained nothing on the VMs |
| A time slice of 100 µs, by `sched_setattr` | 3.2 | No, for the same reasons |

## The load after an idle pause

Release 0.1.2 once had a write p99 of 672 at 3x, after 30 minutes at 1x and an idle pause. The same sequence now gave 266, and 231 when 3x was repeated without a pause
([the manual](details/performance.md#higher-loads)). So the 672 was **not reproduced, and its cause is not found**. What the runs show:

- The guess of evicted pages is weak. Two idle minutes took about 1 GB of a member's 9-10 GB of page cache. At 3x it then read 3,700-4,300 blocks a second, against 3,300-3,900 without a pause, at 0.1-0.3 ms each.
- Single machines set the tail. In one run the members' write p99 ranged from 114 to 455, and the same member was the best in every run.
- A starved store slows everybody alike. A first long run had a store whose host took 4-5 of its 8 cores. Its round trip was 27 ms, and the stage `store` 55 instead of 38 on every member.
  That run was stopped, and the store moved. At 3x the second store lost 1.3-1.4 cores.
- A late generator inflates what it reports: 25 s at p99 here, where the probe saw 266. The 672 came from generators, before the probe existed.

Nine generators of three cores were too few above 2x, although they used only 1.2 cores each. That was a mistake of the method.

## Left

- **Racers under load.** `maxUploadRate` leaves two racers from about 7x, and the stage `store` takes 45 at 10x against 32 at 1x. A higher limit would saturate a store with a small link during a bulk load,
  so it should follow a measured delay. That was not built, and the gain of a higher limit was not measured.
- A wiped member downloaded at 48 MB/s on the VMs, also after the load had ended, where 0.1.2 reached 140 on other machines. Part of the store's objects were on its disk. The cause was not examined.
