# Bursts of renewals

## Problem

Three members, 400 stock clients and 400,000 leases of 60 s ran on four cores, and the store timed out for 20 s. Release 0.2 lost nothing.
On 0.3, writes timed out for 40-85 s, and clients closed up to 25,296 keep-alive channels.

After the outage all leases are due at once, and a client closes the channel of one that gets no answer within about 20 s. It repeats each unanswered
request every 500 ms, so every second of delay adds work.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| All members lag, and each hedges every overdue renewal through the others. Every member applies each hedge. | 0.3 with only its hedges removed closes no channel. | A token bucket for hedges, which only a winning hedge refunds. |
| Two scans of all proposed renewals every 100 ms, under the queue's mutex | 10-12% of a member's CPU profile, with the building of hedges | A heap until the first hedge |
| A peer that lags too ignores hedges. The member takes that for a reason to end all keep-alive streams. | On two cores, 100-350 streams of one member ended during the recovery, and 2 without hedges. The cause of each end was not recorded. | The peer declines, and streams stay if all peers have. |
| The window grows to 65,536 even if apply is the bottleneck. | Read in the code | At most 8,192 while apply lags and no hedge wins |
| Repeats beyond 4,096 stay unread, and each batch of them renews the leases again, as urgently as a first renewal. | Read in the code | A stream reads up to 32,768 requests for 4,096 renewals, and a repeat follows the streams without an answer. |

Two options were rejected on paper. Without hedges, a single lagging member loses its clients' leases. A repeat that is answered from the command in flight could get a TTL after an acknowledged revocation.

## Measurements

`BenchmarkOutage`, pinned to cores of a 32-core Xeon whose load average was up to 270. That changed the speed of the pinned cores, so
small differences mean nothing, and the gain of each change by itself was not established. Each figure is one run. The last stall is the end of the last second with a failed write or a p99 above 1 s.
On this machine 0.3 only stalled on four cores, so a harder case was added: `-leases 250000 -clients 250` on two cores.

| Build | Four cores: last stall, s | Closed channels | Two cores: last stall, s | Closed channels |
|---|---|---|---|---|
| 0.2 | 9, 17 | 0, 0 | 14, 14, 16 | 0, 0, 0 |
| 0.3 | 20 | 0 | 46 | 41,641 |
| 0.3 without hedges | | | 18 | 0 |
| A window of 2,048 hedges, and the reading of repeats | 10 | 0 | 24 | 5,410 |
| The token bucket instead, and repeats last | | | 36 | 60,127 |
| The same without the reading of repeats | | | 25 | 36,571 |
| With the heap and the smaller window | 14 | 0 | 33 | 45,629 |
| The same without the reading of repeats | | | 38 | 85,968 |
| With declined hedges (chosen) | 16, 15, 18 | 0, 0, 0 | 36 | 94,431 |

The window of hedges was a wrong guess: the member's own results freed its slots as fast as renewals committed.

## Left

**The case on two cores is not fixed.** The last runs of 0.2 and of the chosen build were simultaneous, on different cores, so the machine's load is an unlikely explanation.
That build also closed 8,774 channels while the leases were granted, against 4; the table leaves those out. Streams still ended during the recovery.
The first change alone did better than all later builds, but in a quieter period, so a later change may have made it worse. Unrelated changes to the log and to expiry entered between the builds.
The next steps are simultaneous runs of those builds on an idle machine, and a count of ended streams by cause.

Each repeat still costs a read and a response, because clients may count responses. A stream with more than 4,096 due leases can still need a command for each repeat.
