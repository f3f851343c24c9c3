# Mechanisms on the hot path

## Problem

Release 0.1.2 was tuned on VMs whose network is a userspace tunnel. A design review listed mechanisms whose gain had been seen in one run,
only together with others, or only on that tunnel, and a first trace charged 3.4 ms of each write to deliberate sleeps.

The rule: a mechanism stays if its gain exceeds the spread between runs, on the [test bed](test-bed.md) or in the scenario that it exists for,
or if it gains 15% on the VMs and costs nothing on the test bed.

## Method

A throwaway build had a switch for each mechanism. The member changed its variant every 2 s, in a new random order for each cycle, and the probe's
histograms for each second were added up by variant. So all variants share one process, one heap and one host.
Each cell is the figure for all windows, and in brackets its range over the three thirds of the run. Times are in ms.
"None" has no spacing, burst wait, batched polling or `MSG_PEEK`, and has everything else.

Two things went wrong. The store's disk filled during the first VM series, so two scenarios were repeated; the repetition of 3x failed too,
so nothing was measured at the limit of the VMs. And windows of 2 s are
short for disk pacing, whose average has a time constant of 4 s, so it got a second run with 5 s.

## Each mechanism alone

Test bed, one member's share, 1 GB, 12 s for each variant:

| Variant | 1x: write p50 / p99 | Stale p50 / p99 | Cores | 10x: write p50 / p99 | Stale p99 | Cores |
|---|---|---|---|---|---|---|
| None | 48.6 / 81 (78-84) | 0.4 / 6.3 | 1.47 (1.29-1.78) | 77.8 / 122 (111-126) | 19 (13-22) | 6.61 (6.40-6.74) |
| Write spacing | 48.6 / 82 (79-87) | 0.5 / 7.1 | 1.31 (1.28-1.35) | 79.9 / 118 (116-120) | 25 (24-41) | 6.37 (6.14-6.66) |
| Burst wait | 49.2 / 80 (78-82) | 0.4 / 5.5 | 1.39 (1.25-1.54) | 78.8 / 123 (110-124) | 21 (14-21) | 6.31 (6.00-6.42) |
| Batched polling | 49.2 / 79 (76-80) | 0.9 / 6.8 | 1.16 (1.12-1.21) | 76.8 / 115 (112-124) | 19 (14-21) | **5.96 (5.49-6.06)** |
| The same with `MSG_PEEK` | 48.6 / 82 (77-88) | 0.9 / 6.8 | 1.29 (1.10-1.54) | 77.8 / 115 (111-121) | 19 (17-20) | 6.25 (6.11-6.38) |
| All four, as in 0.1.2 | 49.2 / 80 (77-82) | 1.2 / 7.7 | 1.11 (0.96-1.29) | 79.9 / 117 (114-120) | 25 (23-28) | 5.64 (5.25-5.84) |
| No disk pacing | 48.1 / 81 (76-86) | 0.3 / 5.0 | 1.47 (1.28-1.61) | 75.8 / 115 (113-118) | 21 (18-23) | 6.42 (6.22-6.69) |
| No coalescing of peer records | 48.6 / 83 (75-88) | 0.5 / 7.0 | 1.47 (1.28-1.60) | 78.8 / 124 (118-139) | 23 (18-25) | 6.62 (6.42-6.89) |
| No read prefetch | 49.2 / 79 (78-80) | 0.4 / 6.3 | 1.31 (1.23-1.38) | 76.8 / 120 (116-121) | 23 (22-28) | 6.39 (6.33-6.44) |

Spacing is inactive at 1x, so its row there shows the noise. All four together save 0.3 core more than batched polling alone, which is within the spread.

Seven unselected VMs, 2x with 6 GB:

| Variant | Write p50 / p99 | Read p99 | Cores of a member | Writes for each message |
|---|---|---|---|---|
| None | 81 / 139 (116-182) | 122 (112-135) | 2.77 (2.73-2.88) | 0.63 |
| Write spacing | 83 / 137 (125-156) | 119 (114-125) | 2.66 (2.53-2.90) | 0.45 |
| Burst wait | 81 / 141 (130-170) | 123 (114-158) | 2.70 (2.68-2.78) | 0.58 |
| Batched polling | 83 / 137 (125-145) | 120 (114-124) | 2.52 (2.49-2.55) | 0.64 |
| The same with `MSG_PEEK` | 81 / 133 (126-141) | 116 (108-121) | 2.58 (2.54-2.61) | 0.63 |
| All four | 84 / 133 (131-137) | 118 (116-119) | 2.52 (2.46-2.58) | 0.43 |
| No disk pacing | 82 / 135 (126-143) | 117 (111-122) | 2.74 | 0.63 |
| No coalescing | 84 / 137 (124-141) | 120 (109-126) | 2.81 | 0.63 |
| No read prefetch | 81 / 128 (123-131) | 117 (110-122) | 2.76 | 0.63 |

## Each in its own scenario

| Mechanism | Scenario | Quantity | With | Without |
|---|---|---|---|---|
| Bulk pacing | VMs, 1x, while 112 clients read 20 MB again and again | The probe's write p99; read p99 | 137 (127-150); 121 (119-123) | 266 (217-397); 270 (205-426) |
| Deferred ping answer | VMs, 4,000 stock clients, 20,000 reads/s | Socket writes for each response | 1.04 | 1.90 |
| Link saturation | VMs at 6x, in windows of 15 s. The generators were saturated too | The probe's read p99; renewal p99 | 373 (332-418); 2,753 (2,359-3,604) | 455 (369-487); 3,211 (2,654-3,736) |
| Link saturation | Test bed, 2x, with `tc` capping only the clients' traffic at 140 Mbit/s; three runs on a loaded machine | Renewal p99; reads that timed out | 573, 2,556, 606; 0, 866, 51 | 8,782, 8,389, 8,782; 158,000-165,000 |
| Read prefetch | Test bed, 1x, 4 GB in 2.5 GB of memory, 34 MB/s read from disk | Read p99 | 56 (54-59) | 55 (54-56) |
| Disk pacing | The same, in windows of 5 s | Write p99; read p99 | 80 (79-83); 56 (54-59) | 78 (76-81); 54 (53-55) |
| Coalescing of peer records | `BenchmarkRoundTrip/36KiB`, three runs | µs | 231, 216, 188 | 246, 197, 236 |
| Deletion pipeline | `BenchmarkDeleteMillionKeys/immediate`, three runs | Time in apply | 1,264, 1,221, 1,386 | 2,471, 1,923, 2,173 |

A first try of the link on the test bed shaped the store's and the peers' traffic too, on one cluster for all runs. Everything collapsed with and without the mechanism.
The prefetch was written for cold reads with 20 GB. **That size was not measured**, only 4 GB with capped memory and 6 GB on the VMs, and neither was a slow disk.

On the saturated link, one run of 0.1.2 answered as many reads, with a p99 of 655. With the new admission queue it was 4,391, and calls spent a mean of 1.3 s in the stage `queue`.

## The gRPC server against grpc-go's

The variant passed each connection to a `grpc.Server` with the same codec and services, static windows and 12,000 stream workers.
Runs of 7 s alternated on one cluster of the test bed. Neither had batched polling.

| Server | Scale | Write p50 / p99, each run | Cores |
|---|---|---|---|
| grpc-go | 6x | 73 / 119 | 6.9 |
| grpc-go | 8x | 92 / 184, 240 / 442, 178 / 328 | 7.5-7.8 |
| grpc-go | 10x | 455 / 664, 279 / 508, 283 / 565, with 46-69% of the reads answered | 7.7-7.8 |
| Own | 10x (108 s, all variants) | 78 / 119, and no third of any variant above 139 | 6.3 |
| Own | 12x | 81 / 122, 115 / 287, 94 / 238 | 7.0-7.7 |
| Own, with Go's poller | 12x | 79 / 121, 96 / 174, 95 / 162 | 7.1-7.5 |

grpc-go sustains 6x and never 8x, and the own server 10x and sometimes 12x. That is a ratio of about 1.5, and more than 1.25 at the least favourable
reading. At 10x offered, the own server answered 85,700 reads a second, and grpc-go never more than 68,200 at any scale. So the own server stays.

`TestServerAgreesWithGRPCGo` sends 600 generated connections to both: interleaved calls with random framing, padding, HPACK tables, windows, gzip and
cancellations, 22 faults of a call and 18 of a connection. It found no fault in the own server, and it caught three planted ones: either send window ignored, and a repeated pseudo-header accepted. The differences are in grpc-go:

- It ignores a second message of a unary call, and a truncated prefix at the end of a stream. The own server answers INTERNAL.
- It reports a missing or truncated message as UNKNOWN.
- It never tells a stream's handler of a request that ends with its headers. The first version of the test hung on that.

## Decisions

| Mechanism | Decision | Last commit on main that has it |
|---|---|---|
| Stream limit of 0 | Deleted without a measurement: it failed 1.4-1.9% of puts behind Traefik | f33e6d8 |
| Path around the AWS SDK | Deleted without a measurement: it saved 1% of the CPU | 51fccaf |
| `MSG_PEEK` | Deleted | e18ed01 |
| Write spacing, burst wait | Deleted, and [restored](#the-deletion-that-was-wrong) | |
| Coalescing of peer records | Deleted | e6c8bee |
| Disk pacing | Deleted | 0c9e5da |
| Read prefetch | Deleted, although one earlier run had shown a read p99 of 99 against 128 | 01c2a92 |
| Batched polling | Stays for its 10% of CPU. It adds 0.5 ms, so it now starts only when the process uses half of its processors | |
| Bulk pacing, link saturation, deferred ping answer | Stay | |
| Deletion pipeline | Stays. With the defaults it runs only at feature version 1, because later ones defer large deletions | |

Before that restoration of about 90 lines and 7 constants, the server had lost 550 lines and 28 constants. The stage metrics added 220 lines, and four constants are new.

The SDK alone does not refresh credentials that the store rejects before their expiry. Its S3 client does from v1.119.8, but a dependency of that version
could not be downloaded, so `invalidateRejectedCredentials` makes the one call. It can go with that upgrade.

## What a write waits for now

Means at 1x on the test bed, from `tailrace_request_stage_seconds`, in one run of 10 s:

| | Queue | Gather | Store | Catch-up | Apply | Respond | Flush | Sum | The probe |
|---|---|---|---|---|---|---|---|---|---|
| Write | 11.3 | 1.6 | 31.5 | | 2.1 | 0.1 | 0.6 | 47.2 | 47.8 |
| Read | 0.7 | | 32.1 | 1.0 | 1.1 | 0.1 | 0.6 | 35.6 | 35.8 |

The probe saw writes at 47 / 80 and stale reads at 0.3 / 4.7, against targets of 46 / 75 and a p99 of 3. No deliberate sleep is left on the path at this load.
The queue is half of the interval that the PUT budget allows, so the member's own part is 4.4 ms, and apply is the largest piece.

| Tried, in windows of 2 s | Write p50 / p99 | Stale p99 | Kept |
|---|---|---|---|
| Nothing | 47.6 / 80 (77-84) | 3.9 (3.8-4.1) | |
| A reply to input bypasses the flush queue | 46.6 / 78 (74-82) | 4.4 (4.2-4.9) | No. It was the first guess for the stale reads' tail |
| That, and a flusher for every 16 connections instead of 128 | 47.1 / 82 (81-83) | 4.4 (4.2-4.8) | No. It halves the flush stage, which the probe cannot see |
| That, and a worker for every 16 released calls instead of 128 | 47.6 / 81 (81-81) | 4.2 (4.0-4.3) | No |

The cause of the stale reads' tail was not found. The probe's own lag had a p99 of 0.2 ms.

One quiet client of a single member, on a fixed 5 ms store, had a write p50 of 7.1 in one run: 6.6 in the store request and 0.4 in the other stages.
The guess was that with several members the PUT budget's interval of 9 ms would decide instead. It does not for a client that alternates writes and reads:
with three members on a loaded machine, a write waited 0.1 for its position and 0.9 for gathering, and had a p50 of 8.8. A client that only writes was not measured.

## The deletion that was wrong

Spacing and the burst wait had been judged at 2x. At 3x on the same VMs, the build without them had a write p99 of 248 and 252 in the probe, against 150 and 143
for 0.1.2 in alternation. The load itself had 680 and 786 against 162 and 152: the links saturated, and calls waited for admission.

One cluster at 3x then changed its variant every 12 s, with a probe for 8 s of each window:

| Variant | Write p99, each window | Windows in which admission delayed calls | Cores of seven members |
|---|---|---|---|
| Neither | 225, 201, 250 | 2 | 21.1-23.0 |
| Spacing | 184, 246, 186 | 1 | 20.8-22.6 |
| Spacing and the burst wait | 160, 145, 211 | 0 | 20.8-21.8 |
| Both, and batched polling at any CPU use | 158, 188, 203 | 0 | 18.9-20.5 |

The order was fixed, and the spread is large. But both together meet the rule, so they are back. They now share the threshold of 35,000 messages a second,
which a member passes at about 1.5x, so they cost nothing at 1x. Batched polling kept its condition, which costs a member about 0.25 core at 3x.
With them, 3x had a write p99 of 166 and 164 against 182 and 164 for 0.1.2. At 1x the members use 13.1-13.4 cores against 10.3-10.6, for no measurable gain in write latency on the VMs.
A mechanism that exists for a limit must be measured at that limit.

[response-order.md](response-order.md) continues this: spacing now spares responses, and the burst wait is deleted.
