# Append strategy

## Problem

A write is acknowledged once its entry and all before it occupy log objects, so one PUT is the floor.
Plain racing wins one position in seven and has a p99 near a second. One writer with serial group
commit needs a leader and waits for two PUTs.

All figures here are simulated time with the production protocol, seven members in three zones,
uniform 20-80 ms, 1 lost PUT in 1,000, 60 s per row:

    go test ./internal/log -run '^$' -bench SimulatedLatency -benchtime 1x

"Before" puts the whole store delay before the commit, "split" puts the commit at a random point of it.
Figures from real machines are in `earlier-figures.md`.

## Shape of the protocol

- **No common clock.** Whichever member first has a write after the interval opens the next position.
  Its proposal makes the others cut their batches for the same position. A racer claims when every peer
  has proposed, or after 5 ms. An idle cluster therefore claims at once.
- **One copy.** Racers broadcast the batch IDs of each claim. A batch is carried forward only if some
  claim of its target lacks it. Re-sending late payloads was rejected without a trial: it adds traffic
  exactly when links are congested.
- **No unknown-outcome path.** A position is claimed until it is occupied, then fetched. A timeout, a
  reset, a 409 and a 412 on the member's own object all take that one path.
- **One protocol.** A member with no peers is a group of one.

## Serial against pipelined, and the number of racers

Write p50 / p99 / p99.9 in ms at the same budget of 250 PUT/s, with probes running (see `read-barrier.md`).

| Strategy | PUT/s | Before | Split |
|---|---|---|---|
| Serial, 1 racer | 20-27 | 79 / 140 / 151 | 64 / 130 / 173 |
| Serial, 7 racers | 212-224 | 46 / 77 / 86 | 34 / 60 / 70 |
| Pipelined, 1 racer, 4 ms | 223 | 68 / 89 / 145 | 66 / 107 / 143 |
| Pipelined, 2 racers, 9 ms | 225 | 52 / 80 / 86 | 49 / 83 / 88 |
| Pipelined, 3 racers, 13 ms | 225 | 44 / 76 / 84 | 39 / 78 / 88 |
| Pipelined, 4 racers, 18 ms | 225 | 42 / 73 / 83 | 36 / 69 / 84 |
| **Pipelined, 5 racers, 22 ms** | 225 | 42 / 71 / 81 | 34 / 65 / 77 |
| Pipelined, 7 racers, 31 ms | 225 | 44 / 72 / 80 | 34 / 61 / 71 |

Without probes, split gives 60 / 86 / 102 (2 racers), 57 / 89 / 94 (3) and 56 / 92 / 97 (4). So the gain
of many racers under split delay comes from the probes: a GET can find an entry before the winner has its
response. That was not planned. It showed up as an impossibly good row, and we first suspected the harness.

More racers look best in this table, but each uploads every byte, and on a store with no spread the longer
interval is pure loss (fixed 30 ms: p99 40 with 2 racers, 45 with 3, about 61 by arithmetic with 7).

Three racers was the first default. Seven 8-core machines at the reference load (1 GB, split delay, one run
of 15-20 s each) then showed a larger difference than the simulation:

| Racers | Longest wait for proposals | Write p50 / p99 / p99.9 | Read p99 | Own batches late for a racer |
|---|---|---|---|---|
| 3 | 2 ms | 70 / 111 / 123 | 100 | all |
| 3 | 5 ms | 68-72 / 113-121 / 125-141 (five runs) | 101-111 | 35-80% |
| 3 | 9 ms | 66 / 108 / 125 | 101 | 5-15% |
| **5** | 9 ms | 58 / 99 / 119 | 88 | 15-35% |
| 7 | 9 ms | 61 / 106 / 120 | 86 | 35-45% |

With a 5 ms wait, a quarter of all batches were stored twice, so the wait is now half the interval, at most 10 ms.

**The count now adapts.** It is the largest number from 2 to 5 whose interval is at most half the spread of
PUT latency (95th minus 5th percentile), and a group uses the lowest count of its members. That gives five on
uniform 20-80 ms and two on a store with fixed latency. Fewer members race once their uploads would pass
64 MiB/s together, but the interval stays: at three times the reference load, shortening it to 9 ms
saturated the members' links with small packets.

## The interval

| `--put-budget` | Before, 3 racers | Before, adaptive | Split, 3 racers | Split, adaptive | GET/s |
|---|---|---|---|---|---|
| 50 | 70 / 120 / 131 | 63 / 110 / 118 | 69 / 125 / 139 | 61 / 114 / 121 | 160 |
| 125 | 49 / 86 / 97 | 52 / 88 / 94 | 45 / 88 / 100 | 49 / 89 / 96 | 410 |
| **250** | 44 / 76 / 84 | 42 / 71 / 81 | 39 / 78 / 88 | 34 / 65 / 77 | 810 |
| 500 | 45 / 73 / 80 | 37 / 64 / 73 | 41 / 74 / 83 | 30 / 56 / 68 | 1,580 |

## Other distributions and sizes

| Case | Before, 3 racers | Before, adaptive | Split, 3 racers | Split, adaptive |
|---|---|---|---|---|
| Fixed 5 ms | 13 / 20 / 20 | 11 / 15 / 16 | 12 / 20 / 20 | 10 / 15 / 16 |
| Fixed 30 ms | 38 / 45 / 45 | 36 / 40 / 58 | 30 / 43 / 45 | 32 / 40 / 41 |
| Lognormal 30 / 80 | 30 / 51 / 60 | 30 / 49 / 58 | 27 / 57 / 71 | 26 / 50 / 61 |
| Lognormal 70 / 140 | 66 / 99 / 116 | 63 / 90 / 99 | 59 / 104 / 135 | 50 / 81 / 94 |
| 1 member (1 racer) | 65 / 83 / 126 | | 61 / 83 / 152 | |
| 3 members | 44 / 76 / 85 | 43 / 76 / 84 | 35 / 72 / 85 | 38 / 74 / 85 |
| 21 members | 44 / 77 / 85 | 42 / 71 / 80 | 48 / 87 / 104 | 41 / 78 / 91 |
| A zone of three killed halfway | 44 / 76 / 84 | 42 / 73 / 83 | 40 / 77 / 88 | 35 / 67 / 82 |

## Members that cannot hear each other

This took the most tries. Write p50 / p99 over all members, split delay, then PUT/s and GET/s.

| Attempt | One member cut off | All cut off |
|---|---|---|
| Lead counted from the highest known entry; full budget | 148 / 727, 450, 1,805 | 355 / 1,226, 726, 4,827 |
| Lead counted from the occupied prefix | 140 / 514, 385, 1,429 | 316 / 1,007, 601, 5,052 |
| Lost hole fills no longer raise the lead; half the budget; slower read-ahead | 104 / 496, 205, 1,444 | 292 / 873, 373, 3,383 |
| Lead grows by 1.2, not 1.5; holes are filled at the first 404 | 61 / 422, 146, 1,096 | 250 / 710, 199, 1,990 |
| **30% of the budget, and a loss is retried at once** | 82 / 384, 215, 1,212 | 225 / 528, 216, 2,026 |

- Counting the lead from the highest known entry made groups leapfrog each other, and each jump left
  holes that every member then raced to fill.
- The wrong guess was that more claims would mean lower latency. With contention, a lower rate was better
  on every measure.
- Giving each contender its own residue class of positions would avoid collisions, but the connected
  members would then wait for the cut-off member at each of its positions. It was not built.

## Compression

Batches are compressed by their origin with zstd's fastest level, so a byte crosses each link once and
compressed. S2 was used first and replaced before any measurement, because it has no entropy coder and
leaves text such as hex or base64 uncompressed.

## On separate machines

Commit b81f4e6: seven 8-core members, one store and six generators, at the reference load with 1 GB, 30 s per run.
The network is a userspace tunnel with a round trip of 2-4 ms (p99 10-15 ms) under load. No run had a wrong answer or lost a lease.

| Case | Write p50 / p99 / p99.9 | Simulated | Read p99 | PUT/s | GET/s |
|---|---|---|---|---|---|
| Split, three runs | 59-61 / 101-105 / 126-143 | 34 / 65 / 77 | 91-95 | 225-235 | 827-837 |
| Before, two runs | 66-67 / 104 / 122-124 | 42 / 71 / 81 | 91-92 | 225 | 817 |
| Before, 45 s after a restart | 71 / 113 / 131 | | 98 | 225 | 818 |
| Before, disturbed for 10 s | 69 / 274 / 410 | | 287 | 229 | 819 |
| Tag `baseline`, alternating with the split runs | 356-373 / 942-1,311 / 1,147-1,884 | | 487-795 | 230-247 | 6,874-7,054 |
| Fixed 5 ms | 30 / 48 / 61 | 10 / 15 / 16 | 40 | 228 | 886 |
| Fixed 30 ms | 51 / 74 / 93 | 32 / 40 / 41 | 69 | 231 | 856 |
| Lognormal 30 / 80, disturbed for 5 s | 50 / 124 / 244 | 26 / 50 / 61 | 131 | 233 | 845 |
| Lognormal 70 / 140 | 73 / 120 / 152 | 50 / 81 / 94 | 113 | 226 | 821 |
| 5% of requests get 503 | 64 / 110 / 137 | | 93 | 173 | 759 |
| Budget 125, 40 s after a restart | 83 / 135 / 164 | 49 / 89 / 96 | 128 | 116 | 435 |
| Budget 500, 40 s after a restart | 61 / 111 / 145 | 30 / 56 / 68 | 102 | 452 | 1,645 |
| One member hears no peer | 131 / 307 / 389 | | 190 | 155 | 1,076 |
| One member cut off both ways | 135 / 430 / 549 | 98 / 401 / 964 | 238 | 250 | 1,211 |
| All cut off, two runs | 274-287 / 565-606 / 647-705 | 224 / 525 / 994 | 260-287 | 217-229 | 2,002-2,061 |

| Fault | Longest gap | Worst one-second write p99 for clients of the other members |
|---|---|---|
| One member killed | 46 | 130 |
| One member paused for 15 s | 33 | 126 |
| A zone of three killed, three runs | 25-46 | 283-336 |

- The simulation predicts the request rates closely. It leaves out about 20-25 ms at p50 and 35-40 ms at p99, on fast
  and slow stores alike. That is network, CPU and generator time, which we did not separate. It is why write p99 misses 100 ms.
- Stale reads have a p99 of 15-24 ms against a target of 10. They wait for nothing but the network and the CPU.
- The loss of a zone misses its target of 200 ms. The log does not stall, but the four survivors take 1.75 times their load,
  which by arithmetic is near the tunnel's packet limit. One of the three runs had such seconds before the fault too.
- Doubling the budget gained 9 ms at p99 in simulation and nothing that one run could show here, for 3 more cores.
- One member that is cut off doubles the others' p50 and triples their p99. Any cut exceeds 1,000 GET/s. Neither was fixed.
- In the two disturbed runs, stale reads were as slow as writes on every member, so the log was not the cause.
  Both fell at about the time of other work on the same network.
- One sequential client has a write p50 of 47-54 ms and a read p50 of 46-47, which misses 40. On one machine they are 38-40 and 36-38.
- An idle cluster sent 32 PUTs, 30 LISTs and 937 GETs in 120 s, which is $15 a month.
- A mistake in the method: in four runs the script stopped the members just as the measurement ended, which showed as lost
  connections and a p99.9 of seconds. The rows above leave out what completed after the end.

On the final commit and another set of machines, three alternating runs gave a write p99 of 104, 110 and 99 ms against
639, 704 and 680 for `baseline`: a gain of 6-7 times, where the runs above gave 9-12.

## Congested links

After release 0.1.1. At three times the reference load, a network hop took 7-15 ms at p50, and early GETs saturated the store's link.

    go test ./internal/log -run '^$' -bench CongestedLinks -benchtime 3x

The benchmark sends real byte counts (14 MB/s of payload at 3x) through ordered queues of 130 MB/s for a member and 230 MB/s for the store. Each direction of a member's link adds 1.25-10 ms,
redrawn every 10-100 ms, so a round trip between members takes 5-40 ms. A slow member's adds 10-20 ms, and "double" doubles both. Release 0.1.1 then behaves much as
on the real machines: the store sends 115 MB/s, and 60% more bytes are stored than written. Figures are p50 / p99 in simulated ms, as means of two to four seeds with split
delay. Equal configurations differ by about 3 ms at p99. Clients, CPU time and apply are not modelled.

| Case | Version | Write | Read | Slow members' write; read | Log, MB/s | A member's MB/s in / out | Store's MB/s out |
|---|---|---|---|---|---|---|---|
| 1x, 40% of the delay | 0.1.1 | 51 / 85 | 47 / 75 | | 4.8 | 9.7 / 7.6 | 39 |
| | Now | 49 / 80 | 45 / 72 | | 4.7 | 4.1 / 7.5 | under 1 |
| 3x | 0.1.1 | 89 / 130 | 84 / 122 | | 22.3 | 28.4 / 21.2 | 115 |
| | Now | 81 / 121 | 67 / 100 | | 17.8 | 12.2 / 22.5 | under 1 |
| 3x, two slow | 0.1.1 | 103 / 154 | 94 / 140 | 120 / 170; 116 / 160 | 30.5 | 29.0 / 23.1 | 118 |
| | Now | 82 / 126 | 68 / 104 | 102 / 142; 87 / 124 | 17.8 | 12.2 / 22.5 | under 1 |
| 3x, two slow, double | 0.1.1 | diverges | | | | | |
| | Now | 116 / 186 | 90 / 136 | 159 / 228; 130 / 179 | 27.0 | 12.2 / 24.9 | under 1 |

With the delay before the commit, the write p99 went from 90, 132 and 160 to 88, 124 and 124. The rows of 0.1.1 at 3x start with its probes off: after a step from idle to
3x they saturated the links before the growth meter turned them off, and in trials with double delay the backlog then grew until memory ran out. Run variants under a memory limit.

Seven real members, the store and the generator on 8 cores, with only the log, the S3 client and the peer transport changed, in three alternating runs
(`tailrace bench --keys 20000 --clients 70 --watches 0 --write-rate 6750 --read-rate 5000 --warm-up 4s --duration 12s`):

| | 0.1.1 | Now | Three old and four new members, one run |
|---|---|---|---|
| Member cores | 5.00, 5.05, 5.04 | 4.44, 4.51, 4.45 | 4.84 |
| Write p99 | 96, 101, 111 | 87, 90, 85 | 108 |
| Read p99 | 86, 92, 99 | 78, 82, 78 | 96 |

### Fingerprints

A member that GETs an open position already has the batches, and needs to learn only which claim won.

| Option | Verdict |
|---|---|
| Read the trailer, and compare its CRC-32C with those of the claims | Two claims collide once in 2^32, which at this rate is about once a year. Members would then diverge. |
| Put a claim ID in the object's metadata | Changes what is stored, and needs one more feature of the store |
| Start each entry with an empty batch that only this claim holds | A member of 0.1.1 would lack that batch and fetch every entry |
| **Start each entry with a batch of the claimant's own, and read the header and that batch's ID** | Exact (`candidate.go` has the argument), in the same format |

Racers describe their first claim in a message that 0.1.1 ignores. If no description matches, the whole object is fetched. With probes on, the store's
output fell from 114 to 9 MB/s, and the write latency from 89 / 129 to 80 / 123. The last 9 MB/s were losers that fetched the entry after a 412; they read the fingerprint too.
Having every member announce what it finds lowered the write p99 at 1x from 84 to 81.

### Slow members and duplicates

One change at a time, on top of fingerprints, with three racers. All rows but the first wait 30 ms longer before a takeover.

| Change | 3x: write; read p99 | Log, MB/s | Two slow: write; read p99 | Slow members' write p99 | Log, MB/s |
|---|---|---|---|---|---|
| None | 128; 107 | 21.6 | 155; 125 | 165 | 28.4 |
| No fall to two racers at 64 MiB/s of uploads | 127; 104 | 21.0 | 146; 115 | 159 | 28.6 |
| That, and no wait for proposals | 123; 103 | 23.6 | 141; 111 | 156 | 30.1 |
| That limit, and a late batch is carried before any claim notice | 121; 104 | 20.6 | 145; 118 | 162 | 28.5 |
| **That limit, and the slow members do not race** | 124; 104 | 20.6 | 123; 105 | 144 | 19.4 |
| Racers wait 30 ms for proposals | 123; 115 | 14.0 | 155; 140 | 163 | 19.3 |
| Racers wait 45 ms | 123; 116 | 14.0 | 158; 151 | 163 | 14.4 |
| Racers wait 30 ms, and the slow members do not race | 122; 114 | 14.3 | 122; 115 | 145 | 14.6 |
| A claim also takes batches for later positions | 389; 384 | 17.8 | diverges | | |

- **Stragglers.** The rows above name the slow members. Members now report the mean latency of their small GETs, and one that is 12 ms above the median
  clears `canClaim`, which 0.1.1 understands too. That gave 126; 106 and 143, about the same.
- **A longer wait** removes the duplicates and 3 MB/s of a member's output, but costs reads 10 ms. It was not kept. It may pay where bytes cost more than in this model.
- **Racers.** With two stragglers, three, four and five racers gave a write p99 of 126, 126 and 131, and a log of 20.4, 17.8 and 18.2 MB/s. Four commit a quarter fewer positions than three.
  The upload limit rose to 96 MiB/s.
- **Takeovers.** With double delay, claim notices came too late to stop the backups: 326 PUT/s and a write p99 of 224, against 225 and 185 with 30 ms more. That wait applies only above 10 MiB/s.
- **Divergence.** A batch was carried into each new claim until all racers of one position held it, so delay enlarged the entries, which added delay. A batch now waits for an outcome once
  8 claims hold it, and runs were stable at 4.8 times the delay. Tighter limits cost latency: at 3x, one or two undecided positions for each batch gave a write p99 of 249 and 149 against 124.
  Only suppressing the origin's second transmission did not stop the divergence.

## A member without the store, beside foreign claimants

In a partition by zones, members that had lost the store stalled although a peer reached it ([fault-tests.md](fault-tests.md)). An announcement omits the payloads, and
the other zones' batches never arrive as proposals, so only a GET could supply their entries. One lost proposal would have the same effect.

Such a member now asks a peer for the entries that it lacks, and members keep their last 256, up to 16 MiB. Pushing entries unasked was rejected, because those from
before the outage is noticed would stay missing. In `TestMemberWithoutStoreFollowsForeignEntriesThroughPeer`, the slowest write during an outage of 7 s fell from 7.6 s to 0.47-0.71 s.
A member that falls further behind still waits for the store, and so do its reads while nobody writes.

## One member cut off, again

`SimulatedLatency/1-cut-off`. Ranges span three seeds and both placements of the delay; the other rows are one run.

| Change | Write p50 of all | Best member's p99 | Cut-off member's p99 | PUT/s |
|---|---|---|---|---|
| None | 97-102 | 237-248 | 473-896 | 289-309 |
| Two racers | 76-81 | 205-222 | 497-860 | 177-185 |
| **Two racers, and twice the budget share for a majority** | 62-65 | 182-200 | 486-730 | 214-220 |
| That, and 70% of the share for the others | 57-61 | 170-183 | 507-756 | 191-197 |
| Three racers, twice the share, and no lead for a majority | 53 | 169 | 470 | 249 |
| Two racers, and a GET of each position as it opens | 69 | 191 | 880 | 189, with 1,288 GET/s |

The lower share raised the p99 over all members from 394-426 to 414-458. Without a lead, a majority could starve behind a cut-off member that already writes at the full rate.
The connected members' p99 is still three times the usual 65 ms: they learn each foreign entry only from a 412 and a GET, and cannot apply past it.
