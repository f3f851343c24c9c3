# The growth target on separate machines

## Question

One 32-core machine runs 35 members at a quarter of the log's rate and a few hundred calls a second. The target needs about 100 cores for the members and 30 for the generators.
Does the table hold at the full rates, and if not, which resource ends first? Seven members with one member's share of the clients, and the whole log, come first. 35 follow.

**It does not hold on these machines.** Their network and their shared processors end first, and no machine with a kernel network and dedicated cores was available in that number. [time-table.md](time-table.md) has later runs.

## Method

Each member had an 8-core AMD EPYC VM and `--memory-mib 8192`, the store one more, and 46 shards of `tailrace bench --request-ids` three cores each. The data was 1 GB, and the store took 20-80 ms with 1 unknown outcome in 1,000.
Three settings differ from the defaults: `--recovery-window 0` and `--log-retention 3m`, for the store's disk, and `--hang-timeout 20s`. TCP used CUBIC. Times are p50 / p99 in ms, and **each row is one run**.

- All traffic of a VM passes through a single-threaded userspace tunnel, which carries about 40,000 packets a second each way.
- The hosts withheld about 1 core from the median member, and 3-5 from the worst, which changed from minute to minute. Dropping the seven worst of 42 VMs did not help: two minutes later others were as bad.

The same VMs thus miss the reference load, which an idle machine sustains at a p99 of 82: seven members had a write p99 of 176, 209 and 901, and 124 without load.

## The table

The idle cluster of 35 had 77-86 / 133-158 for writes and 55-60 / 95-139 for reads, in five runs. That is already above the target of 120. No run had a wrong answer, and no member of the last cluster logged an error.

| 40,000 connections and leases, 2.5 million watches | Write | Default read | Errors | Leases lost |
|---|---|---|---|---|
| **Full rates, 10 minutes.** Served: 19,500 writes, 569,000 reads, 722,000 events a second | 295 / 7,537 | 266 / 14,680 | 25% of writes, 5% of reads | 117 |
| Full rates, 12 s, in the quietest period. Served: 23,400; 602,000; 857,000 | 231 / 2,654 | 203 / 1,212 | 13% of writes | 0 |
| The core's own clients in that run | 118-166 / 195-287 | 99-147 / 158-258 | | |
| Full rates, a store stall of 5 s | p99 of 2,400-5,000 before and after | | Before and after | 0 |
| Full rates, a zone of 12 killed | p99 of 2,300-4,700 before and after | | Before and after | 231 |
| Half of the reads and events, 27,000 writes; two runs | 172 / 926; 199 / 3,113 | 133 / 573; 197 / 2,720 | 0.04%; 19% of writes | 0 |
| **A quarter of the reads and events, 9,000 writes, 25 s** | 118 / 401 | 89 / 340 | None | 0 |
| The same for 2 minutes. The median member had a p99 of 193 and 147 | 99 / 803 | 72 / 447 | 0.2% of writes | 0 |
| The same, a store stall of 5 s | p99 of 400-2,000 before, and again 7 s after its end | | None from 7 s after its end, for 14 s | 0 |
| The same, a zone killed. 99% of the reconnections took 3.2 s at most | p99 of 300-800 before, and again after 26 s | Not back within 35 s | Until the end | 0 |

| One change to 40,000 watchers | |
|---|---|
| Otherwise idle, 30 changes | 83 / **176** |
| Beside the quarter load, on 40,000 further connections | 150 / 2,523 |
| Beside the full rates | 680 / 2,949 |

No load with 40,000 connections was *sustained*, which needs a p99 of 150. The highest without an error was the quarter load.
In the 10 minutes some shards of the generator fell behind by many seconds, which is part of those p99s; the median member's were 3,146 and 4,129. Afterwards 33 members had equal hashes, and two lost the connection of that call.
The lost leases had no acknowledged renewal within their TTL, so they count as no wrong answer. Some clients needed 39 s to reconnect. [1.82](bugs/1.82-saturated-client-link-loses-leases.md) reproduces and fixes such losses on one machine.

## The bottleneck

| Median member | Cores, of 8 | Tunnel, of one core | Packets sent a second | Round trip |
|---|---|---|---|---|
| Idle | 0.3 | 0.12 | 1,100 | 1.7 / 4 |
| Quarter load | 1.3 | 0.52 | 17,000 | 3 / 18 |
| Full rates | 2.0 | 0.79, at most 0.96 | 36,000 | 13 / 40 |

A member sends two packets for each call, presumably because the kernel acknowledges the request before the response is ready. In a full tunnel the log's connection suffers most: one had a round trip of 353 ms, between
members whose other round trips were 4 and 19 ms. Flow control then shrinks the windows of the whole subtree, and admission refuses writes, although reads and events fill the link.
The members' processors are not the limit: [five members](request-cost.md) each serve nearly three times this share of reads and events on a kernel network.

Each level of the narrow trees added about 14 ms to a write, at a round trip of 2.5 ms. A member whose host stalls delays its whole subtree, and followers then change parents up to 8 times a second in all.

## Sizing runs

| Services; members; writes a second | Write | Errors | Cores each | Largest upload, MB/s |
|---|---|---|---|---|
| 4,000; 7; 9,000, three runs | 84-90 / 176-901 | 0-30 | 1.5-1.6 | 38, and 44 with a checkpoint |
| 12,000; 21; 27,000 | 126 / 1,229 | 0.6% of writes | 1.9 | 86 |
| 40,000; 35; 27,000, for 12 s | 231 / 2,654 | 13% of writes | 2.0 | 98 |

## Tried

| Change | Result |
|---|---|
| CUBIC instead of these VMs' BBR | 23,400 instead of 16,200 writes a second. The hosts were also quieter, and a later run with CUBIC had 16,300, so no gain is established |
| The generator's default `--hang-timeout` of 2 s | Clients left slow followers for the core and filled its tunnels: 86,000 reconnections in 20 s |
| **Checkpoints on the highest IDs.** The lowest form the core, and an author moves 33 MB/s each way | Kept, and not measured alone. It favoured distant members, whose upload of 84 MB then filled their region's link for 48-72 s, against 7 s at home (10.44). They now rank last. |
| Spaced responses to reads, and two followers for each core member | The results were lost |

[Direct links from deep followers to the core](roots.md) showed no gain with 35 VMs, and were removed. Windows [ignore a delay that the log does not cause](external-delay.md), which has shown no gain there either. Events are [now paced](saturated-client-links.md) on a full link.

## One machine

With stock clients, capped links and a load average of 26-100, one run each, before the fixes of [1.81](bugs/1.81-wide-trees-fill-links.md):

| Members, link, log | Write p99 | After a stall of 5 s | A zone is killed | Leases lost |
|---|---|---|---|---|
| 35, 200 Mbit/s, 3 MB/s | 102-110 | Normal after 10 s | 101 | 0 |
| 100, 100 Mbit/s, 1 MB/s | 1,300-2,500, in wide trees | Not normal after 19 s. All keep-alive channels closed | The trees narrowed, and it fell to 150-320 | 0 |

The four reproduction cases of a distant region, the connection limit and an isolated zone passed three times each, at a load average of 19-35. The near clients' write p99 was 77-80.
At a load average of 70, the two of a distant region had failed their limits on latency, with a p99 of 189 and 247.

## A member that returns to the core

`TestStragglerStopsRacingUntilItsLinkRecovers` expects over 10 claims and got 14; 3 of 16 seeds failed. In 6 of them the member saw an entry of a core member that it had not heard yet,
took that one for foreign, and halved its claims for 3 s. Counting no claimant as foreign for 250 ms after joining gave 23 claims, and 15 of 16 seeds passed.
With that change, no fixed seed of the simulation drew the trigger "one slow link". The triggers now take turns by seed, and the change is merged.

## A member that leaves the core at once

When the whole core of 24 members died, the slowest write took 590-680 ms in 38 of 40 seeds, and 1,301 and 1,484 ms in two. `TestTreeFaultsKeepBudgetAndLatency` allows 1,500.
In the traced seed an orphan had joined the core, claimed alone, lost, and left as surplus within 100 ms. As a follower it took its own claim as proof that the racers had the batch, and waited over a second to submit it.

A first guess, a lower age from which a new parent gets all batches, changed nothing. A member now forgets the claims of its undecided batches when it leaves the core: 593-680 ms in all 40 seeds.
