# Isolating clients

## Problem

The gates of [admission.md](admission.md) act once a queue has stood for 0.4 s, and then keep it at 25 to 200 ms. That is fair, but a light writer
beside a bulk writer had a p99 of 270-910 ms against 97, and the target is 1.25 times. Shares were each member's own, and watch events had none.
Already solved then: the waiters of the Lock service, one connection that does not read, and the cancellation of ranges.

## Design

Callers are classified by rate. Heavy ones pass a gate of their own first, whose rate starts low and rises until light callers would notice.

| Decision | Alternatives |
|---|---|
| Classify by leaky buckets in fixed hashed tables | A record for each client needs eviction. A limit on everybody's total, tuned for latency, would throttle an even load of 8x, which the member sustains |
| The signal for writes is the latency of commits against a baseline | Apply's utilization misses the link, the PUT's size and the disk. On the VMs the tunnel, not apply, is the limit |
| The baseline is measured for 0.5 s in every 10 s | Without that, a slow period of the store left it too high for the rest of a load: p99 157 ms against under 97 in the model |
| No limit without light callers | A fixed utilization cannot give both 80% to a lone loader and 1.25 times to its neighbour |
| Members broadcast their heavy writers, and move their rates toward equal shares | A client tag in each command changes the log's format for something that needs no durability |
| Puts add no debt in apply | Deferring a transaction of puts sends its values through the log twice, and held a loader to 162,000 puts a second against 245,000 |
| A descending read bisects the count tree | A reverse iterator would need a second copy of the logic for versions, tombstones and overlays |

**The price** is the rate of a heavy client beside light ones. Apply is in order, so a light write waits for the heavy ones of its entry and of those that commit with it.
A loader of 1 KB values got 11,600 puts a second with 15% allowed on the mean. Answering light commands before the heavy ones of the same entry are applied might allow more, and was not tried.

## What failed

| First version | What happened | Change |
|---|---|---|
| The highest pressure of all members, each cut off at zero | With seven members and one or two commits in each interval, noise alone held the loaders at the floor: 300 MB took 104 s on idle VMs. Three members had not shown it. In the model, noise cut the rate to 18% | Signed values. Peers report a mean, and count only where it is clearly higher |
| Any light call counts | A preload from nine hosts took 70 s against 17 s, because its connections were light between two transactions | A connection that has used half of its burst is not protected for 5 s |
| A limit whenever spreads differ | The hosts of one loader reach different members by chance | Only a factor of two, for 2 s |
| Heavy reads followed the processors and the link's own measure | On the VMs, 15,000 reads in flight gave the probe 152 / 133 ms (write / read p99) against 99 / 82 at 35% CPU. The link's measure sees only queues above 50 ms | The latency of commits counts for reads too: 114 / 101. Tokens are also saved for 10 ms, not 100, which was not measured alone |
| Each member starts at 8 MiB/s with a burst of 2 MiB | Sixteen writers of 1 MB on seven members gave 299 ms in the first second, and about 100 afterwards | A burst of 1.25 MiB, and the start is divided once peers report |
| A call pays its whole cost first, and a refusal shortens the next waits to 0.1 s | A transaction of 10,000 ranges could never pass, and each refusal doomed the next call | A call costs at most 2 MiB, and one that has begun to pay keeps its time |
| Reads pay afterwards | Thousands of large reads were admitted before the first was charged, and writes never paid for their responses | They wait for their connection's debts before they read |
| A write pays for its response afterwards | A burst of 6,000 transactions that each return 1 MiB was in the log before the first charge, and delayed a probe by 2-4.7 s (loaded machine) | Large values of single keys are estimated from the head cache and paid first. Not measured again |
| A range pays for its count | A count takes logarithmic time, so one page of a million keys cost 31,000 calls | Scans pay for each turn |
| A growing queue at the gate means an open loop | A closed loop's backlog moves from the bottleneck to the gate, which looks the same | The backlog at the bottleneck is subtracted |
| One client's limit applies to any client | A fleet under one user would be throttled for one monitor | It is exempt if it has half of the connections and does not yield |

## Lasting overload

Reads are refused on arrival once most connections wait and the backlog grows, and then before they are decoded. Writes keep their 4 s. Test bed, two cores, one run each:

| Offered reads/s | 0.1.2: answered, p99 | Refusal on arrival, after decoding |
|---|---|---|
| 144,000 | 124,400, 315 ms | 108,700, 504 ms |
| 200,000 | 101,100, 467 ms | 63,500, 1,638 ms |

Those imply 6.9 µs for a refusal against 4.4. On one core of a VM, with the refusal before decoding and twice what it sustains, it answered 38,000 and 42,800 against 30,900 and 18,200,
but with a p99 of 1.5-2.3 s against 0.7: the queue had moved to the gate before. Saturated slots now start the refusals at both.

On a link with less than half of the demand (loaded machine), the link's queue reached 1.4 s at the start, because the first estimate of its capacity is the admitted rate.
Giving that up at 0.4 s of delay, not 1 s, lowered the peak to 0.9 s, and the p99 from the fourth second on from 1,671 to 590 ms (0.1.2: 455).

## Open

- [The figures](details/overload.md#beside-a-noisy-client) miss 1.25 times beside descending reads, large overwrites and all together. Descending reads took the member to 4.4 cores, at about 1.4 ms
  each: every step of the bisection scans the range's last partial bucket again, and only 32 units of that are charged. Lower limits for utilization and latency were not tried.
- The last comparison of saturated processors offered about what that host sustained. Twice that was not measured again after the refusal before decoding.
- A client that stays below 8 MiB/s on each member, over many light connections, is never heavy, so spreading does gain it up to that much.
- The first upload of a loader's calls in flight is not paced. 97 MB at once gave one second with a p99 of 150 ms on the VMs.
- A burst of writes that return large ranges of many keys is charged only afterwards.
- The dispatcher of watches visits every matching watcher, whoever owns it, and reads of history take turns by stream.
- Refused and invalid requests cost their parsing, which no share covers.
