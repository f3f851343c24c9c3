# Flow control

## The problem

The log budgeted requests but not bytes, and took lateness for loss. Seven members on 100 Mbit/s, a third used, still failed 68% of their writes 102 s after a burst of 6 s.
With 21 members on 1 Gbit/s, 77-86% failed 30-45 s after a store stall of 5 s. Members queued up to 937 MB/s to commit 1.1 MB/s.
They repeated proposals that were still queued, uploaded each backlog at every position, forwarded around busy links, fetched whole entries after 10 ms, and queued heartbeats behind 64 MiB of batches.

Crude switches showed that no single guard is enough:

| Switches | Seven members | 21 members |
|---|---|---|
| Any one of: no repeated proposals, a fixed bound on PUT bytes, cancelling decided requests | Collapse | |
| The first two | No errors after 21 s, still slow | |
| All three, no forwarding or repair, slower hedges and fetches | Normal after 7 and 15 s | Normal after 6 s |

## Design

One signal drives everything: the **queue delay**, which is how much longer bulk data takes than on an idle link. It needs no estimate of a link's rate.

| Link | Measurement |
|---|---|
| To a peer | A mark follows the bulk data, and the peer acknowledges it. Pings on the control connection tell a long queue from a dead link |
| To the store | Large PUTs against small requests, and unanswered PUTs that later GETs have overtaken. A store that answers nothing shows no queue |
| From the store | Two overdue downloads of an occupied position |

The group follows the delay of most core members, or of two parents. One slow link gets no bulk data once it is a second behind.

- **The window** bounds a member's uncommitted records, toward a delay of 80 ms. Every copy on any link is of a byte in some window, so nothing else needs a bound of its own.
- **The margin**, three times the recent peak, extends every timeout that would send data again.
- From 40 ms, redundant claims need an idle uplink, repairs stop, and transfers for decided positions are cancelled. From 80 ms one member races.
- Control messages have their own connection. Renewals, expiries and small deletions bypass the window, the deletions only up to half its size.
- Other writes wait in the fair queue of admission, and are refused after 2 s of congestion.

## What each part gains

`BenchmarkOverload` in simulated time, on 20 Mbit/s, with one part removed. Means of three seeds. A recovery of 12 s means none within the run.

| Without | 7 members: MB/s in a burst | Recovery after burst / stall / drop, s | 21 members: recovery, s |
|---|---|---|---|
| Nothing | 1.69 | 2.3 / 1.7 / 1.7 | 2.0 / 5.0 / 2.7 |
| The second connection | 1.13 | **12** / 1.7 / 3.0 | 3.7 / 7.0 / **12** |
| The margin | **0.89** | 1.7 / 1.7 / 1.7 | 2.0 / 7.7 / **10.3** |
| The window | 1.87 | 1.0 / 1.7 / 4.0 | 3.3 / 6.7 / 5.7 |
| The limits in a stall | 1.68 | 2.0 / 2.3 / 3.0 | 2.0 / 7.7 / 3.3 |
| The single racer | 1.55 | 3.0 / 1.0 / 1.3 | 2.0 / 5.3 / 2.3 |
| Cancellation | 1.67 | 2.0 / 1.7 / 1.7 | 2.0 / 5.0 / 3.3 |

The burst of the seven is only 1.2 times their capacity, which flatters the run without a window. The simulation's seeds catch its removal.
The single racer gains so little that its threshold went from 40 to 80 ms: on a starved machine, scheduling delays alone had set it off, and raised the p50 from 80 to 180 ms.

## Wrong guesses and later finds

| Symptom | Cause | Change |
|---|---|---|
| A drop to a tenth of the bandwidth showed no queue | Samples expired after 300 ms, but the answers took longer | A sample lives as long as the delay that it shows |
| Nothing committed for 2.5 s after a stall | 64 positions had opened, each with the whole backlog. The stalled requests then raised the hedge delay to 2 s | No opening behind an overdue position. An isolated stall gives no latency samples. Windows restart from the bytes in flight |
| One parent had 12 members below it after a stall | Followers moved to the last member that noticed it | Nobody leaves the core or a parent in a stall |
| 5-6 s to recover from a burst with 21 or 35 members | A backlog of 4 s drains only through the spare capacity | The wait of 2 s: recovery in 2 s |
| 7-10 s to recover from throttling | The slowdown fell only with answers, and a slowed member gets few | It halves every 400 ms from a second after the last 503: 3-5 s |
| A window doubled to 2 MB on 10 Mbit/s | The commit of a large entry empties the link for a moment | No growth while the recent peak is high |
| 107-136 of 140 sessions ended in a congestion, found by an independent check (a model) | The age of the bulk backlog counted as a write stall, so every member ended its keep-alive streams. The test bed renews again, and reported no lost lease | No stall while a congested group commits the member's batches: 0 of 140 |
| Two lost GETs stopped a member for 3 s | They looked like a queue, whose margin postponed the third | The download that blocks the log has no margin |

An urgent batch overtakes bulk batches with lower sequences. Two rules had relied on the order: the detection of a process's copy, and the coverage of identity proofs.
So the first uses the lowest waiting sequence, and an overtaken batch takes no further record.

### Groups that cannot hear each other

With a model of admission, 17 of 60 seeds with capped links still failed, all of them without working peer links.
Every poll in flight downloaded a new entry, and the other group filled the position of each slow upload, which was then repeated.

| Change | Seeds that did not recover |
|---|---|
| Polls ask for a prefix once downloads are overdue, and surplus downloads are cancelled | 7 of 60 in 5 s |
| Also: a congested group lengthens the schedule's interval | 11 of 60 in 5 s, and 4 of 300 in 20 s |
| Also: repeated losses count as a queue, and claims halve with each | 26 of 400 in 20 s. The long interval made batches old, which kept it long |
| The same without the longer interval (kept) | 1 of 300 in 20 s |

The property allows such groups 20 s.

## Other loops

- **The Go client and the proxy** tripled each large write while the links were full, with a hedge and a retry. They now repeat a write of 8 KiB or more only for an unhealthy member.
  They still retry refusals until the caller's deadline. That uses no peer link, but recovery from a burst took 5 s with the client and 8 s with the proxy, against 2 s with stock clients.
  The proxy now passes on the refusal of a large write after 2 s: 4 s instead of 7 s, in one run each. The client has that only as an option, because a loader would rather wait.
- **Restores and checkpoint uploads** have delay-based limits of their own ([checkpoint-uploads.md](checkpoint-uploads.md)). Their effect on the log over slow links is not measured here.
- **Reconnects.** After all members were killed for 6 s, latency was normal 4-6 s after they were ready, with 7 and 21 members, and no lease was lost.

## Measurements

Real members in network namespaces, with 140 stock clients and a store at 20-80 ms. None of these settings was used for tuning.
One run each, on a shared machine with a load average of 50-95 on 32 cores, before the fan-out followed the link.

```sh
go run ./internal/dev/testbed congestion --cluster-size 7 --link-mbps 60 --log-rate 1.5MB --triggers ramp,store-stall,bandwidth-drop
go run ./internal/dev/testbed congestion --cluster-size 7 --link-mbps 60 --log-rate 1.5MB --triggers burst --burst-factor 11.7 --trigger-duration 15s
```

| Members | Mbit/s | Load, MB/s | Sustains with a p99 below 500 ms | Commits when offered five times that | Normal p99 after burst / stall / drop, s | Leases lost |
|---|---|---|---|---|---|---|
| 7 | 60 | 1.5 | 3.5 | 5.0 | 2 / 3 / 1 | 0 |
| 21 | 150 | 1.4 | 3.7 | 4.6 | 1 / 4 / 1 | 0 |
| 35 | 250 | 1.6 | 4.3 | 4.9 | 2 / 9 / 2 | 0 |

After the stall, the 35 members were normal in the fifth second, and had one of 304 ms in the ninth.

The two original collapses no longer occur. From 30 s after the burst, the seven members had a write p99 of 83 ms in three runs.
The 21 members on 1 Gbit/s at 13.8 MB/s had 110 and 96 ms in two, and their last second above 250 ms ended 7 and 7 s after the stall.
At a load average of 200-450, three runs of each failed, with a p99 of 0.4 to 10 s before the trigger.

Without congestion nothing changes. Three alternating runs of `scripts/benchmark reference` on an idle machine, for the commit that added the mechanism:

| | Write p99, ms | Read p99, ms | Members' cores |
|---|---|---|---|
| Before | 81-86 | 57-64 | 12.0-13.2 |
| After | 79-85 | 56-63 | 12.1-13.2 |

## Second round

Traces of real members and of failing seeds showed these causes. The changes were measured together, except where a row has a figure.

| Symptom | Cause | Change |
|---|---|---|
| A member sent 1.6 MB into a link of 3 Mbit/s with no measured delay | Pings wait in the network's queue too | For a second, a core peer that is heard but answers no mark counts as a queue. For followers that delayed the change of a failed parent |
| The queue returned every 3-5 s | Redundancy resumed a second after it drained, and one record raised a window from 2 to 36 KB | Repeated saturation lasts up to 3 s. A window at most doubles in one adjustment |
| Slow members raced and forwarded | Stragglers were not marked on congested links, and late reports looked like failed links | They are compared with the fastest member. The link timeout has a margin |
| One batch of 1.4 MB was in six uploads of one member | Each position carried it speculatively | Only while the uploads in flight are within their bound |
| 8 s to recover from such values | Each member held one in its window and one in its intake, and fetched dropped batches only after the margin | Bytes beyond twice the window count at admission. The margin is short unless a peer reports a queue |
| Sessions ended in a stall that all members had | Each took itself for bypassed | Streams stay for up to 4 s while the group is congested |
| A store's queue grew without a bound | [1.54](bugs/1.54-store-that-queues.md) | The request rate follows its latency |

### Results

On an otherwise idle 32-core machine, with two to seven clusters at once. Bursts offer five times the sustained rate for 15 s, and stalls and drops last 5 s. The sustained rates are from a shared machine, before the last two changes.
The three sizes had not been tuned on, except that stalls with 21 members prompted those changes: saturated members keep racing beside followers, and a window's doubling is limited only after a recent queue.

| Members, Mbit/s, load in MB/s | Sustains; commits in a burst, MB/s | Normal p99 after burst / stall / drop, s | Sessions lost |
|---|---|---|---|
| 7, 45, 1.1 | 2.5; 3.9 | 2 / 3 / 2 | 0 |
| 21, 120, 1.6 | 4.3; 6.9 | 5 / 4, 3, 3 / 1 | 0 |
| 35, 180, 1.8 | 6.3; 8.9 | 2 / 3, 4 / 4 | 0 |
| 7 with 400 ms of buffer | 3.7 in a burst | 2 | 0 |
| 7 through the proxy | 3.5-3.8 in a burst | **8**, 4, 5 | 0 |
| 5, 30, 0.5, bursts of 1.4 MB values | 1.7-2.1 in a burst | **9**, 4, and 3 with one outlier in the ninth second | 0 |
| 5, 80, 1, three uplinks at 3 Mbit/s for 24 s | | 1, 1, 1 | 0 |

- In six of the nine runs with 21 or 35 members, the p99 before the trigger was 0.5-5 s, so "normal" means below 500 ms there. The clusters had just started, several at once. The cause was not traced.
- On a shared machine, stalls with 21 members took 4-7 s, and once over 12 s before the last two changes. The earlier code took 4 s in one run.
- After a stall of 5 s, the renewals of one channel were up to 10.2 s apart, so a TTL of 10 s has no slack.
- The two original collapses passed three times each.

### Unlinked groups

The measure is the share of seeds with unlinked groups that miss the strict limit of 5 s, without the other faults. Samples of 55-260 seeds leave an error of several points.
Before the changes, 6 of 170 missed it **without any overload**, because the polls of a fast store downloaded each entry many times.

| Change | Any trigger | Bursts |
|---|---|---|
| None | 22 of 170 | 14 of about 42 |
| Copies stop when they take longer than the round trip that they save. A hole waits while its owner wins later positions (later replaced) | 11 of 170 | |
| Also: the p95 forgets a queue quickly, and four positions share a window | 7 of 170 | |
| Also: one large upload at a time (dropped) | | 47-63 of 170 |
| Instead of the wait for later positions, entries publish the owner's margin, and holes wait for it | | 10 of 55 |
| Also: no batches to a foreign claimant that still hears this member. Both had uploaded them | | 9 of 55 |
| Also: two overdue downloads of any positions count as a queue, and the intake holds a quarter of a window (kept) | 10 of 260 fresh seeds | 3 of 55 |

So the limit for such groups stays at 20 s. Nine of those ten seeds have peer links that work in part, mostly with lost or delayed messages, and were not traced.
With that limit and all faults, 700 fresh capped seeds passed, before the last two changes.

## Leases

A lag of most members had delayed expiry by up to 10 minutes, to bridge a congestion that did not end. It also kept a dead member's locks for as long as a store was slow.
Any lag now adds at most a minute. Without the longer delay, a paused member lost no lease in five runs, and repeated bursts none in four of five.
In the fifth, on the overloaded machine, the load generator stalled and sent no renewal for the four leases that expired.

## Limits

- A mark also waits for the processors, so a starved member takes itself for congested.
- Members of 0.3 answer no marks and have no window.
