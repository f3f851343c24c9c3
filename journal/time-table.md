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

| Measured on these machines | |
|---|---|
| A member's link, while all send to all | 89-325 MB/s, median 177 |
| The store's link | 375 MB/s in, 438 out |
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
