# A core and followers

## Problem

Every member sent each proposal and heartbeat to every other, and read every member record. With 63 members that was 268 MB/s between zones
($13,900 a month), 48 KB/s from each idle member, and about 790 GET/s for records. [The manual](../docs/sizing.md) has the current figures.

Simulated figures are write p50 / p99 in ms from `go test ./internal/log -run '^$' -bench Scale`, one to three seeds. A p99 varies by about 3 ms.
*Congested* adds a queue of 0.5-4 ms to each end of a link, at 130 MB/s.

## Options

| Design | Result |
|---|---|
| The mesh | The lowest latency: 72 / 110 with 63 VMs, and 41 / 68 with 21 simulated members. Its cost grows with the square of the members. It remains as `Tuning.CoreSize` above the member count |
| One copy for each zone at any size (a core of three) | 9.3 MB/s between zones against 21.5 with seven members, but 45 / 77 against 42 / 72, reads 36 / 60 against 32 / 49, and 74 / 113 against 64 / 100 on congested links at 3x. It does not serve seven as well |
| **A core of seven, and trees of followers in each zone** | Chosen. Up to seven members it is the mesh, so there is one mechanism. 63 VMs: 78-81 / 128-139 at 25-28 MB/s |
| Followers cut when they hear of an opening | Not built: the racers would wait for the slowest of all members, over two more hops |
| Followers send every few ms | Not built: ten times the batches, whose IDs are in a dozen messages for each position |
| The parent sends whole entries once they are decided | Not built: the transfer would follow the PUT instead of overlapping it |

So the trade-off at 63 VMs is 18-29 ms of write p99 for a tenth of the transfer. The core's own clients had 65-70 / 105-113 there, and the followers' 79-82 / 124-133.
Seven members on the same 4-core VMs had 79-84 / 158-182, because each carried nine times the clients through its tunnel. That meets the target of "within 10 ms of seven" for the wrong reason.

With seven members the 26 rows of `-bench PeerFaults/before` are unchanged within noise. The largest differences in two seeds were in rows that vary that much anyway: 70% errors 312 to 341, old members in groups 586 to 667,
503 for all 838 to 694. Shared probes give 32.2 / 49.5, and 21.1 / 37.9 on S3, as before. With 21 members they give 33.5 / 53.0 and 22.8 / 47.7 against 32.5 / 50.3 and 21.4 / 37.2: a follower cuts no tokens, and adds two hops.

## Each change alone

| Change | Without | With |
|---|---|---|
| Core and followers, 63 idle members | 47.6 KB/s a member | 0.5 |
| Records are read in turn, and written less often above 32 members; 63 busy members | 794 GET/s and 12.6 PUT/s, by arithmetic | 57 and 6.3 |
| Dormant connections, and the tag key in turn | 4 heartbeats a second and one sealed key for each peer | None on an unused link. Not measured |
| A follower waits twice as long for a proof; congested, 63 members, read | 69 / 99, and the core's clients 59 / 91 | 60 / 84, and 49 / 71 |
| A follower does not read ahead; one member cut off | 1,108 GET/s | 902-972 |
| A submission follows an early opening at once; two zones cut apart and two deaths | p99 993 | 118 |
| Updates start a quarter interval after the first claim; congested 3x, followers | 96 / 137 | 90 / 136 |
| Timeouts include the queue delay, with the other changes below; bulk writes, 21 members | 15.4 bytes received for each written, 3.5 MB/s | 1.2, 15.5 MB/s. The mesh has 2.3 and 9.7 |

No gain, and removed: sending the report together with the submission, and sending announcements ahead of unrelated batches. A lead of one deviation of the round trip gave 87 / 138 for followers, none 94 / 147, and two 90 / 136.

**Fan-out.** On congested links at 1x, 63 members gave their followers 74 / 112 with ten and 81 / 124 with three, and the VMs 78-81 / 128-139 against 84-89 / 141-152. At 3x the two are equal in
simulation, and ten collapsed in one run. So the fan-out follows the log's growth. The step of five came after the last VM run, and is only simulated.

## What failed

| Attempt | Failure |
|---|---|
| The mean round trip of the straggler test started from 0 | Members with few samples looked fast, so the prober became a straggler and the core changed all the time. Writes stalled for 2 s when that met a cut |
| Each opening set the next submission's time | Openings that came early postponed it forever |
| No limit on a parent's followers | The followers of one overloaded parent overloaded the next |
| A heartbeat at once for each new peer | 200 members that start together did not finish 2 simulated ms in a minute. They now form one core in 0.2 s |
| A member that returns assumed that the core hears it | Behind a one-way link it joined and left forever (11 of the first 1,300 fresh seeds). It now leaves only with a direct link in both directions |
| It also kept the rank that it had alone | It claimed every open position, beyond the budget (3 of those seeds) |
| A core member lost its followers whenever it could not claim | Saturated 2-core VMs changed parents 200 times in 7 s, and tripled the transfer between zones |
| Fixed timeouts for a parent | The first run of 35 VMs collapsed during its preload. Reports waited behind batches, each change of parent sent all undecided batches again, and members sent 200 MB/s each. The simulation had no bulk load, and reproduced it at once |

One seed of 5,000 exceeded the GET budget because wrong dates made starting members repeat long surveys, which are now a second apart.
In one of another 10,000 a restoring member waited forever for a checkpoint in a deleted prefix, and now reads `cluster.json` between attempts.
Seed 52,000,681 at an earlier commit exceeded the PUT budget with no peers and two clones: four processes had two member IDs, and each spent half. That is not fixed.
Seed 1,031,001,373, one of 2,000 on the last commit, fails the check of roles although all members follow one full core. One follower counts a member too few until its next idle
refresh, 0.2 s after the deadline. A real member would learn of that peer from its connection, which the simulated network does not model. The check was left as it is.

## Safety

A role decides only who sends what. Two rules needed care:

- A fingerprint is unique only while no copy of a process has its tokens. Updates go to all followers, so their batches are never claimed, and followers cut no tokens.
- A parent treats a request for a proof as a read of its own, so proofs chain. `model/follower.pml` checks a ring of three.

## The growth target is missed

The second run of 35 VMs had a write p99 of 191 at half the rates, and was overloaded at the full ones. No member used more than 3 of its 8 cores. The profile is flat: watch delivery 18%, system calls 12%.

1. At half the rates, followers two levels down spent 50 ms between the cut and the return of their batch, against 12 ms in the core. A hop through two loaded tunnels takes about 8 ms.
2. At the full rates, commits took over a second, which is the claim window. Core members then could not claim and were replaced. Each follower changed its parent six times in 13 s, and read the entries in flight from the store:
   245 MB/s beside 136 MB/s of claims, on the development store's one link. That kept the commits slow. Which link saturated first is not known.

The fan-out of five answers the first, and a grace period for an overloaded core the second. Neither was run on VMs. Two members were killed in the last 10 s, by a race in the script, when the cluster was already overloaded, so there is no figure for a failure at this load.
In simulation the death of a core member among 35 gives 43 / 75, with a slowest write of 115 ms.

## What one log cannot reach

| Limit | Roofline | Reached at |
|---|---|---|
| Apply: every member applies every write | The test bed sustains 12 times the reference load on 8 cores, and not 16 | About 110,000 writes a second, with any number of members |
| Lease renewals are writes | One in 5 s for each service | 550,000 services that do nothing else |
| A parent's upload, at three followers | 3 x 4.6 MB/s for each 9,000 writes a second | 80,000 writes a second on 1 Gbit/s |
| The racers' upload: five until 96 MiB/s, then down to two | Latency rises from 20 MB/s of log | 39,000 writes a second |
| Transfer between zones: 4.6 copies within the core | $1,100 a month for each 9,000 writes a second | |
| Data | Every member holds all of it | One machine's disk, and its memory for full speed |
| Write latency | The fastest of five PUTs, half an interval, and two hops for each level | 42 ms on a store at 20-80 ms |
| Connections, pins, listings and idle polls | Still one of each for each member or pair | About 250 members, where the proofs of the prefix outgrow their cache of 256. Beyond 63 only the log was simulated |

Reads and watch events have no such limit. More writes or data need several logs, each for a range of keys under its own prefix, which gives up transactions and a common revision
across ranges. Renewals could leave the log if a member renewed its clients' leases with one command. Sending each proposal once to each zone within the core would more than halve the transfer, for one more hop.
