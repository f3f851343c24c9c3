# Where the time goes at full size

## Questions

One machine cannot hold seven members with 20 GB each beside their generators, nor the 130 cores of 40,000 services. On separate machines:

1. How far is each phase of the main job from the limit of those machines, and what do the members wait for?
2. Do seven members carry one member's share of 40,000 services and the whole log? Only if that leaves the trees in doubt: do 35?

## Method

Each member had an 8-core AMD EPYC VM and `--memory-mib 8192`, the store one more, and 12 shards of `tailrace bench --request-ids` three cores each (46 shards for 35 members).
The store took 20-80 ms, with 1 unknown outcome in 1,000. `--recovery-window 0` and `--log-retention 3m` spare its disk, and the runs of 40,000 services use `--hang-timeout 20s`. TCP used CUBIC.
Each machine recorded its kernel's counters and the member's metrics every second. A stall is SIGSTOP to the store, and a zone's loss is SIGKILL. A wipe counts from the kill, and includes 2-6 s to delete the files.

Times are p50 / p99 in ms. They omit the seconds in which a shard's own scheduling lag had a p99 above 50 ms; its failed calls count.

Later clusters had a quarter more VMs than they needed, and dropped those that lost the most processor time in a test of 12 s. Others became as bad within minutes.

| Measured on the first cluster | |
|---|---|
| A member's link, while all send to all | 89-325 MB/s, median 177 |
| The store's link | 375 MB/s in, 438 out. Later stores sent up to 506. |
| Packets | All traffic passes a userspace tunnel of one thread, which ends at 45,000-55,000 packets a second each way |
| Round trip | 2 ms when idle, 10-15 under load |
| Disk, sequential writes | 217-390 MB/s |
| Processor time that the hosts withheld | 0.1-4 of 8 cores, in bursts, and mostly from the same VMs. Those also need up to twice the time for the same work. |

## Before the work on speed (c5836f34)

One run of seven members at 1x with 20 GB, which is 12.7 GB on disk. It had no wrong answer and lost no lease. Of seven members, 90% means the sixth.

| Phase | Limit, and how it is counted | Half | 90% | Last | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|
| Bulk load, until a member has applied it | 72 s: each member receives 12.8 GB at 177 MB/s. Its processors need 62 s, its disk 38 s. | 179 s | 266 s | 267 s | Computing 34% of the cores, tunnel 37% of its core, disk 11%. For the first 50 s, writes waited 1.3-1.7 s for admission on two members, and 0.1-0.3 s on the others. | Their hosts withheld 2.4 cores, and their one apply goroutine ended at 100 MB/s. They left service, and the rate doubled. |
| A write at 1x | 38 / 62, the claim schedule without a network. These machines when idle: 65 / 143. | 74 | | p99 819 | Means: next position and admission 28, gather 11, store 42, apply 9, response 1. Computing 30%, tunnel 68%, disk 14%. | Waits for log space, while two members replayed the bulk load and a checkpoint moved 95 MB/s each way |
| A store stall of 5 s | 5 s | | | 7 s until the p99 was normal | Waiting for the store. For 15 s more, one member raced for each position, and the store stage took 61 ms. | The backlog |
| A zone of three is killed | A round trip to reconnect | 1.3 s to resume a client's watches | | p99 2.1 s | No write failed; the worst second had a p99 of 647. Tunnels 90%, computing 33%. | Two members still lagged from the bulk load, so two served all clients |
| All are wiped: members serve | 12 s: seven indexes of 0.74 GB through the store's link | 21 s | 28 s | 31 s | 7-12 s for the index, with the store's link 91% full; then 4-12 s of replay. Computing 12-19%, disk 15-22%. | Slower machines: 1.8-3.6 cores withheld |
| Writes succeed | When the first member serves | | 22 s (99%) | 28 s | Writes waited for apply, and apply for values that were not local | The first two members had 2,000 clients each, instead of 570 |
| Watches have caught up | Seconds after their member serves: no write commits during the outage | | | **Not in 135 s** | Up to 7,500 reads of history a second on one member, beside cold reads | The four slower members fell further behind |
| Downloads end | 202 s: seven copies through the store's link | 227 s | 235 s | 240 s | Sending: the store's link was 95% full. Each member fetched 530 ranges a second, and refused 17-30% of the reads. | Equal shares of one link |

### 40,000 services

| One run each | Idle write | Write | Read | Failed writes; reads | After a zone's loss |
|---|---|---|---|---|---|
| Seven members, each with a 35th of the clients, and all 27,000 writes a second | 68 / 120 | 287 / 2,195 | 203 / 2,687 | 9%; 3% | 6%; 2% |
| The same, with joined packets (729817ac) | 69 / 236 | 118 / 1,130 | 137 / 680 | None | 3%; 0.4% |
| 35 members, with joined packets (d7ce1b2e) | 65 / 117 | 164 / 2,163 | 197 / 1,081 | 6%; none | 34%; 1% |

No run lost a lease. Members computed on 2-3 of 8 cores, and their disks were busy 2-7% of the time.

- **Packets end first.** 21,000 calls and 29,000 events a second cost a member 42,000 packets out and 39,000 in. The queue in the tunnel raised the store stage from 32 to 91 ms, and gather from 8 to 30.
- **A member whose host stalls refuses writes first.** The delay of its scheduler counts as the link's, so its window shrinks, although the log is a tenth of its bytes.
- **At 35 members the trees decide.** The core's own clients had 98 / 164-197. No member had more than two followers, so these hung in chains, and gather grew from 11 ms in the core to 237 at the leaves. Every refusal was for log space.
- **The stall had a lasting effect.** One member raced for each of 210 positions a second until the next fault, 16 s later. Eight followers fell behind, and two of them committed nothing for 14 s.

## After it, against 0.4

Three sets of machines ran the job side by side, each once with 0.4 (29f3e882) and once with the new code, and one build of the generator. A and C ran 0.4 first, and B last.
The new code is 89d04987. The wipes on A and C ran c2ea10bd, which lacks the limit on connections that B still had. Copies of binaries to the machines overlapped some runs.

**The hosts vary more than the versions differ in calm phases.** No run had a wrong answer or lost a lease. After the new code's wipe on A, all seven hashes were equal; the other runs with 20 GB compared none.

| Phase | Limit | Version | A | B | C |
|---|---|---|---|---|---|
| Bulk load: half / 90% / last, s | 72 | 0.4 | 232 / 232 / 233 | 202 / 202 / 202 | 195 / 203 / 218 |
| | | New | **137 / 137 / 138** | 240 / 241 / 241 | **325 / 325 / 325** |
| Cores withheld from the worst member meanwhile | | 0.4; new | 2.9; 1.1 | 1.5; 3.1 | 2.7; 4.2 |
| Write when idle | 38 / 62 | 0.4; new | 55 / 87; 54 / 90 | 65 / 225; 60 / 108 | 60 / 166; 72 / 274 |
| Write at 1x, from 25 s after the bulk load | The idle figure | 0.4 | 80 / 213 | 72 / 162 | 78 / 934; 0.8% failed |
| | | New | 67 / 126 | 80 / 606 | 104 / 307 |
| Read at 1x | 30 / 44 | 0.4 | 63 / 217 | 59 / 150 | 62 / 532 |
| | | New | 54 / 108 | 67 / 688 | 100 / 352 |
| Stall: until the write p99 is below 500, s | 5 | 0.4; new | 8; 6 | 7; 8 | 9; 8 |
| A zone is killed: the worst second's write p99 | The p99 before | 0.4; new | 573; 451 | 471; 819 | 745; 844 |
| Its clients have their watches again: half / 99%, s | A round trip | 0.4; new | 0.8 / 1.9; 0.8 / 0.9 | 0.8 / 1.0; 0.8 / 2.8 | 0.8 / 1.5; 0.8 / 1.2 |
| Wipe, members serve: half / 90% / last, s | 12 | 0.4 | 20 / 24 / 27 | 22 / 25 / 26 | 25 / 56 / 78 |
| | | New | 17 / 17 / 18 | 17 / 21 / 28 | 32 / 42 / 46 |
| The last failed write, s after half serve | 0 | 0.4; new | 10; 5 | 6; 3 | 31; 8 |
| Write p99 for 30 s, from 5 s after half serve (before the wipe) | The p99 before | 0.4 | 3,473 (145) | 328 (117) | 4,391 (1,130) |
| | | New | 219 (117) | 244 (418) | 3,441 (324) |
| Watches are within 2 s, s after the wipe | 12 | 0.4 | Not in 120 | Not in 120 | Not in 120 |
| | | New | **24** | **21** | 45, and late again at 113 |
| Reads that failed in those 30 s | 0 | 0.4; new | 34%; 29% | 26%; 29% | 29%; 31% |
| Downloads: half / 90% / last, s | 180-202 | 0.4 | Three by 186 | 181; five by 186 | Three by 199 |
| | | New | 185 / 198 / 211 | 145 / 178; six by 186 | None by 186 |

The median member with the new code, as a range over the three sets:

| Phase | Computing, of 8 cores | Tunnel, of one core | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|
| Bulk load | 25-43% | 30-42% | 8-14% | A transaction waits 90-507 ms for admission, 16-23 to gather, 78-106 for the store and 47-86 for apply | No tail: all wait for the slowest member's apply, whose stage takes 180-297 ms |
| 1x | 21-29% | 53-63% | 7-19% | Next position 10-11, gather 7-15, store 32-48, apply 9-11 | Members whose hosts withheld up to 4.8 cores; their gather takes up to 51 ms |
| Wipe, until half serve | 19-23% | 38-57% | 8-11% | For the index: the store sent 469-490 MB/s, and 278 on C | Slower machines, and on C a slower store |
| Wipe, downloads | 32-36% | 58-66% | 4-6% | For the store's link: 459-506 MB/s, and 207 on C | Unequal shares of that link. The median member got 31-93 MB/s. |

### 40,000 services

Seven members, each with a 35th of the clients and all 27,000 writes a second, on the same three sets. Two of them are killed. C ran c2ea10bd.

| | Version | A | B | C |
|---|---|---|---|---|
| Write | 0.4 | 114 / 504 | 119 / 422 | 114 / 319 |
| | New | 98 / 360 | 97 / 307 | 133 / 901 |
| Write, from 5 s after the kill | 0.4 | 145 / 1,229 | 201 / 1,573 | 348 / 2,163 |
| | New | 95 / 213 | 109 / 360 | 127 / 385 |
| Failed writes outside the stall and the next 5 s | 0.4; new | 1; 0 | 0; 0 | 6,925; 21 |
| Read | 0.4; new | 97 / 295; 123 / 582 | 101 / 352; 123 / 352 | 98 / 291; 145 / 786, and 3% failed |
| Thousands of packets a second, out / in | 0.4; new | 44 / 41; 28 / 35 | 45 / 42; 26 / 33 | 45 / 42; 28 / 34 |

35 members at the full rates, on one set of machines, in the order of the rows. Their idle write took 62-70 / 119-172. The last five runs restarted the members on the same data.

| Version | Write | Read | Failed writes; reads | From 5 s after the stall | From 5 s after a zone's loss |
|---|---|---|---|---|---|
| 0.4 | 303 / 3,015 | 270 / 3,670 | 28%; 1.3% | 31%; 1.8% | 47%; 6% |
| Joined packets and the order of calls (23092626) | 184 / 1,671 | 213 / 3,408 | 9%; 2.3% | 8%; 1.1% | 16%; 0.9% |
| Also roots and the [backlog delay](external-delay.md) (89d04987) | 197 / 2,097 | 238 / 2,687 | 2.4%; 0.3% | 7%; 1.7% | 34%; 5% |
| Also shedding from 200 ms (34ce7f8d) | 135 / 1,540 | 180 / 2,163 | 7%; 2.7% | | |
| 34ce7f8d without roots | 164 / 1,835 | 193 / 3,211 | 1.9%; 0.1% | | |
| 23092626 | 160 / 2,097 | 193 / 2,884 | 6%; 0.05% | | |
| 34ce7f8d without roots | 172 / 3,146 | 209 / 2,556 | 8%; 0.2% | | |
| 34ce7f8d | 180 / 2,228 | 225 / 3,342 | 10%; 3.1% | 15%; 2.9% | 35%; 7% |

None of these lost a lease or had a wrong answer. **They show no gain from roots or from the backlog delay**: two runs of one version differ as much as the versions do.
[Roots](roots.md#whether-to-keep-them) are still on, and the documentation gives the runs with them. No zone was killed with 34ce7f8d without roots.

An earlier set had two or three VMs that could not apply the log beside their clients. There 23092626 failed 10% of the writes in one run, and the first versions of roots and the backlog delay 15-18% in three.
The last of those, with a bypass of slow ancestors that was then dropped, lost 2 of the 40,000 leases, whose renewals had timed out.

## What stands in the way

| Target | State | Cause, and its measurement |
|---|---|---|
| 40,000 services: no lost lease | Met in all runs of the last two tables | |
| No failed write, and a p99 within twice the idle one | **Missed** | The core's clients have a p99 of 164-524, and the median member's 328-1,835 (655-786 without roots). Core members still have 1.0-1.3 followers, so batches descend chains of shared VMs, and one slow member delays all below it. The median gather is 112 ms, against 14-23 with seven members. Followers whose hosts stall refuse writes for log space. |
| The same after a zone's loss | **Missed** | The 23 survivors receive 41,000-45,000 packets a second, which takes 83-92% of a tunnel. Requests and acknowledgements come from the clients, so a member cannot join them. 16-35% of the writes fail, against 1-7% of the reads. |
| After a wipe, writes succeed from 5 s after half serve, within twice the normal p99 | Met on B, at the bound on A, missed on C | Without a limit on connections, the first members take up to 3,960 of the 4,000 clients. Their apply waits for values that are not local, with a mean of up to 1 s. |
| Watches catch up within 15 s | Met, counted from when half serve: 7, 4 and 13 s | On C, events were over 2 s late again in later seconds |
| A bulk load within 144 s | Met in one run of three | It follows the slowest member's one apply goroutine. The new code took 138, 241 and 325 s where that member lost 1.1, 3.1 and 4.2 cores; 0.4 took 202, 218 and 233 s at 1.5, 2.7 and 2.9. With a slow member it is no faster than 0.4, and may be slower: these runs do not separate the version from the host. The pacing stays, because it keeps the waits even; on C two members still left service for a while, as with 0.4. |

Not tried: four followers for each core member, whose links carried 85-107 of about 180 MB/s; leaving a parent whose hop stays slow; and machines with a kernel network and dedicated cores.
