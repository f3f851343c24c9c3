# Independent attempt to cause a lasting collapse

A model that wrote none of the [flow control](flow-control.md) read it for feedback loops, and then overloaded 105 clusters of real processes.

**The attempt failed where each member has its own link, with up to 50 members. It succeeded where members share a link.**
That is fixed for a distant region whose members keep running. It is open for a shared link in the store's region, for restarted members, and for 100 members that are short of CPU.
No run had a wrong answer.

## Method

Each member and the store had a network namespace, with links capped by `tc tbf`. The store took 20-80 ms, and a distant region was 80 ms away.
Arrivals were open-loop with deadlines of 5 s, and each client renewed a lease of 10 s. Most log bytes came from transactions whose comparison fails.
The checker compared every small put and every read with the final history: 990,000 acknowledged puts. It also checked watches for gaps, leases for early expiry, and `HashKV` on all members that answered.
The driver was temporary, and is not in the repository.

The 32 cores were shared, at a load average of 90-400. In many runs the p99 was 0.3-2 s without any trigger, so those show whether a cluster recovers, but not whether it does so within 5 s.
Most runs set `--lease-reconnect-period` to 10 s, because the default would hide an expiry. Runs with random faults, restarts of all members or members of 0.3 kept the default, and say less about leases.
Leases whose client had one endpoint, and whose member did not serve for 20 s or more, expired in four runs. They are not counted below.

## Finds

The earlier test beds gave each member its own link, and the clients another one. Four of the six finds needed a link that is shared.

| ID | Trigger | Before | Control | Final code |
|---|---|---|---|---|
| [10.40](bugs/10.40-distant-region-never-catches-up.md) | Six distant members share a link of three times the log. It is cut for 5 s, the store stalls, or the load rises in one step | Nearly all distant calls failed for 70 s or more in 4 of 4 runs. One lost 30 of 100 leases, and up to 49% of the home writes failed | No error in 100 s | **Recovers, but misses 5 s:** 11-15 s after a cut, about 15 s after a stall, 22 s after a burst. No home write failed during the recovery |
| [10.41](bugs/10.41-replays-share-a-link.md) | Members in the store's region share a link of five times the log. Seven restart, or the link of five drops for 10 s | They did not catch up within 60-90 s, in 3 of 3 runs. The others served | Two restarted members were ready in 25 s | **Open.** The lag still grew 60 s after the drop |
| [10.42](bugs/10.42-repeated-writes-fill-links.md) | A burst from the Go client or the proxy, on members with one interface | Commits fell to a fifteenth, and up to 45 of 100 leases expired | Stock clients, or a separate link, lost none | No loss through the proxy, or with 300 clients. **600 clients lost one lease in one of five runs** |
| [10.43](bugs/10.43-checkpoint-fills-uplink.md) | A checkpoint on an uplink that is 60% used | The author refused writes, in 3 of 3 runs | None before the checkpoint | **Open** |
| 10.44 | A distant member is a checkpoint's author | Its upload filled the region's link, and up to 96% of the distant writes failed, without any fault | None before the checkpoint | Fixed: no error in two runs. A region that is left alone still takes checkpoints |
| [10.45](bugs/10.45-hundred-members-after-a-stall.md) | The store stalls for 5 s under 100 members | Two of three runs had not recovered after 45-55 s | 50 members recovered in 6 s | **Open**, and not separated from the shortage of CPU |

The first fixes of 10.40 and 10.42 each failed a repetition of the check; their files say why.
After 13 random faults that included a restart of the whole distant region, two of its six members were still behind 40 s later, on a link of five times the log. That is probably 10.41.

## Overloads that ended by themselves

One run each. None lost a lease.

| Members, Mbit/s | Triggers |
|---|---|
| 11, 200, and 100 for the store | A burst of ten times the load |
| 9, 90, Go client | 85% of requests throttled; a store of 2-4 s; a burst of 900 KB values |
| 8, 70, four proxies | Bursts of large and of small writes; all links at 5 Mbit/s |
| 17, 110 | A burst of 1.4 MB values, and a stall beside them. Such values alone keep the p99 at 2-4 s |
| 12, 100 | Two parents, and then four followers, at 8 Mbit/s for 30 s |
| 4, 60, with 1,500 clients | All members killed; a stall of 12 s |
| 5, 20, one interface, stock clients | Bursts and a stall |
| 5, 20, one interface | Watch events of over twice the links' rate for 15 s. The backlog took 14-26 s to drain, without a gap |

A stall of 5 s closed up to a quarter of the keep-alive channels with up to 50 members, and longer ones closed all. That ends a `concurrency.Session` although the lease remains.

### Restores and checkpoints on the log's link

| Members, Mbit/s | Wiped | Ready after | The others' writes |
|---|---|---|---|
| 6, 70 | 2, before the first checkpoint | 55 s | p99 of at most 335 ms |
| 9, 80 | 3, beside checkpoints | 30-35 s | p99 of at most 735 ms, none refused |
| 4, 50 | 1, beside checkpoints | 65 s; in another run not after 60 s, with a falling lag | 10.43 |
| 7, 60 | All | 8 s | The downloads filled the links for 22 s more, with a p99 of 1-5 s and some refusals |

## Narrow trees and distant members: no wrong answer

Eight runs drew 161 faults of 0.5-5 s: kills, pauses, store stalls, and cuts from peers, the store or both. The victims were parents, core members, a zone or a region.
They had 22 and 26 members in narrow trees, or 3-10 home and 2-7 distant members. Four further runs had fixed schedules, with kills of the whole core, and a distant region that was left alone through pauses, wipes and a partition.
The region took over within 5 s and handed back. No write was lost or applied twice, and all hashes were equal.

## Beside members of 0.3

Four mixed clusters ran on congested or partitioned links. Members of 0.3 skipped the `TRM` marker: one log held 2,317, and the hashes were equal after a restart and after a wipe of the old member.
Two old members among six kept the links full after a burst, which is [1.55](bugs/1.55-congestion-beside-old-member.md).

## Changed tests

The simulation now selects its overload trigger by seed instead of at random, with the same limits.
The second fix of 10.42 changed its own new test: it allows half as many repeated bytes, but 10 s instead of 5 s to drain the backlog.

## Not run

Real stores, TLS for clients, authentication, links above 200 Mbit/s, data above 400 MB, a slow disk, and the mirrored log.
The open finds have no expected-failure tests, because they need network namespaces and a minute or more each.
