# Roots: the cost of a tree's levels

## Problem

Each level of a narrow tree added about 14 ms to a write on separate machines ([growth-target.md](growth-target.md)). A batch climbed the tree, and the opening, the announcement and the proofs descended it.
Only the batches of the whole log need the tree, to bound each member's upload. The limit for any follower is therefore the latency of the first level: one round trip more than the core's.

## Decision

**Roots were removed.** They gained in simulation, but not at full size, and the busiest core member handled 25-50% more messages. A follower again exchanges messages only with its parent and its own followers.

35 members ran the versions alternately on the same VMs ([time-table.md](time-table.md)). The differences between the runs with and without roots are within the hosts' noise.

| Version | Steady write p50 / p99 in ms | Failed writes; reads | The same after a zone's loss |
|---|---|---|---|
| 0.4 | 303 / 3,015 | 28%; 1.3% | 47%; 6% |
| Before the changes to the trees (23092626) | 184 / 1,671 | 9%; 2.3% | 16%; 0.9% |
| The same, second run | 160 / 2,097 | 6%; 0.05% | |
| 34ce7f8d with roots | 135 / 1,540 | 7%; 2.7% | |
| The same, second run | 180 / 2,228 | 10%; 3.1% | 35%; 7% |
| 34ce7f8d without roots (`maxDirectFollowerCount` = 0) | 164 / 1,835 | 2%; 0.1% | |
| The same, second run | 172 / 3,146 | 8%; 0.2% | |

Commits 15cb0847 (`internal/log/rootlink.go`) and ed42cf62 hold the design, and 34ce7f8d is the measured version.
Two rules of 15cb0847 stay, because the runs without roots had them: a follower times its submission by the parent's opening even if it already knows that the position is open, and it passes a submitted batch on before the announcement that names it.

## The removed design

A follower below the first level also has a *root*, a core member of its zone. It sends the root its batches and its requests for proofs, and gets openings, announcements and identity proofs from it.
The log's batches descend the tree while the claims are in flight, which takes longer than three hops. If they are late, the follower reads the entry from the store, unless its ancestors report a queue.

A root serves at most 16 such followers. A follower without one uses its parent as before: beside a core of 0.4, in a zone without a core member, or in a distant region.
Nothing changes for safety. A core member has always taken submissions and requests for proofs from any peer, and an announcement counts only with its checksum.

## Measured

`BenchmarkDepth`: 35 members in narrow trees, 4.5 MB/s of log, in simulated time. Figures are p50 / p99 in ms. *Long* hops take 1-8 ms. With *stalls*, hops take 0.5-4 ms, and every 200 ms one member pauses for 50-300 ms.

| Means of three seeds | All writes | Core | Level 1 | Level 2 | Level 3 | All reads |
|---|---|---|---|---|---|---|
| Short hops, before | 48 / 77 | 44 / 72 | 47 / 76 | 49 / 78 | 51 / 79 | 35 / 52 |
| With roots | 47 / 74 | 45 / 72 | 47 / 74 | 47 / 74 | 47 / 74 | 33 / 50 |
| Long hops, before | 84 / 137 | 60 / 87 | 74 / 110 | 89 / 130 | 105 / 148 | 63 / 92 |
| With roots | **71 / 108** | 60 / 87 | 74 / 109 | 74 / 109 | 74 / 110 | **54 / 74** |
| Stalls, before | 71 / 257 | 55 / 97 | 65 / 236 | 75 / 265 | 82 / 273 | 51 / 227 |
| With roots | 63 / 223 | 55 / 98 | 65 / 253 | 65 / 239 | 65 / 200 | 45 / 188 |

The busiest member sends 3,500-3,800 messages a second instead of 2,300-2,700, and receives 6,700-7,400 instead of 5,400-5,900. Its upload in bytes, the zone crossings, the PUTs and the GETs are the same or lower.

With each member paused for three quarters of the time, one seed gave 293 / 595 instead of 478 / 1,792 for 35 members, and 294 / 614 instead of 659 / 2,352 for 100. Those figures include the change to [flow control](external-delay.md).

## No gain on separate machines

35 VMs carried the full rates of the growth target. Their hosts withheld processors, by amounts that changed between the runs. These runs include the change to flow control, so they do not show which of the two matters.
They preceded the rule that reads and events yield a full link to the log.

| One run each | Write p50 / p99 | Failed writes | Failed reads |
|---|---|---|---|
| Neither change | 213 / 2,359 | 10% | 3% |
| Both; two runs | 287 / 3,604; 229 / 3,473 | 15%; 18% | 5%; 8% |
| Both, and the bypass below | 303 / 4,129 | 15% | 7% |

**They were worse.** The core's store stage took 87-100 ms instead of 62, and the store sent 81-103 MB/s instead of 45. Whole subtrees lagged 1-4 s behind one member that was short of processors, and kept it as their parent.
They inherit that hop's queue delay, wait three times as long before they read from the store, and stay with a parent for eight times that. The simulated stalls had been too short to show it.

**The bypass, which was not kept.** A follower with a root took the root's delay instead of its parent's, and so read late entries from the store at once.
With 600 ms of backlog toward one simulated member, its descendants' write p50 fell from 620 to 97-114 ms. But no window then followed the links from the core to its followers, which needed a further rule,
a distant region received 1.9 copies of the log in one test, and the VMs gained nothing.

Not tried: leaving a parent whose hop stays 200 ms slower than the others, and four followers for each member whose link has room.

## What stood in the way of roots

- A follower notices a stalled root or first-level parent only after a heartbeat and its timeout, about 200 ms. Those stalls make up most of the p99 above.
- The members below a lasting slow hop wait for it. Nothing makes them change their parents until one is 64 positions behind.
- Waiting 50 ms for late batches, instead of 10 ms and two round trips, gave a p99 of 230 against 213 with stalls, in one seed, and the same downloads.

## Trees that never widened

One saturated sample at 200 KB/s narrowed the trees until the log's growth halved, which a steady load never does. They now narrow only for a [backlog delay](external-delay.md), and widen in a trial after 5 minutes without one.
A trial that saturates the links again doubles that time, up to 160 minutes. Above 1 MB/s of log there is no trial.

## A recovered link that still counted as distant

The further pings changed the draws of `TestStragglerStopsRacingUntilItsLinkRecovers`, and its member stayed distant for 1.7 s. It takes a round trip below 3/4 of the lowest one for a recovery, but the lowest fell in smaller steps.
The reference is now the lowest of the first 16 samples. That removes one cause only: 11 of 40 other seeds still miss the test's limit, against 11 of 60 before.
In three traced seeds the member returned, compared its few new samples of the store with its peers' many, and left the core again for 2 s. Waiting for 32 samples instead of 8 did not help.

A later attempt found the cause. On a link with jitter, four round trips in a row can exceed 20 ms, so a peer counts as remote. The lowest of the member's 8 new samples of the store is then 15 ms above that peer's lowest of many.
The member counts as distant for one heartbeat, leaves the core, and waits `rejoinDelay`. Two changes were tried and not kept, against 5 of 20 seeds without them:
forgetting all peers' round trips at a recovery (4 of 30), and also comparing with the lowest latency of the member's region (5 of 40).

## The removal

It first failed seed 8 of `TestCoreWithoutStoreIsReplacedInTimeOnEverySeed`, with 1,697 ms against the limit of 1,500, and so waited for the fix of [1.40](bugs/1.40-slow-replacement-of-core.md).
The independent checks under faults before that all ran with roots.
