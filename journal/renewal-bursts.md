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

## Two cores

The build above closed 94,431 channels on two cores of the shared machine, and 225, 3 and 0 on an idle one. A throwaway build then counted requests, proposals and ended streams by cause, every 2 s.
The store runs in the clients' process, so their repeats raise its latency to 1-6 s. The members made that worse in four ways:

| Cause | Evidence | Change |
|---|---|---|
| A stall of 1 s while another member commits, or any of 2.5 s, ended all streams and discarded the results of their renewals. | Each member lost all its streams three or four times, once with 66,000 renewals in the log. It answered almost nothing for 20 s. | A stream with renewals in the log waits for them until 9.8 s before its client's first deadline. Leases of up to 15 s move as before. |
| Any lease that was renewed in the last 5 s of *serving* time counted as new, and so as urgent. That includes each late repeat, and a quarter of all leases after an outage. | The window reached 65,536 within 2 s, and hedges used both budgets. | A lease is new until 5 s after its first renewal. Its remaining time includes the outage, as its client's does. |
| Without that error, a window of 2,048 at a latency of 2 s allowed 1,000 renewals a second. | 2,500 proposals against 100,000 requests a second, in the first 6 s | The window grows by 2,048 for each 200 ms that a commit takes, unless apply lags. |
| A repeat cost a goroutine switch and two lookups of the lease. | A quarter of the member's profile | Requests pass to the handler 32 at a time, and a repeat needs no lookup. |

On the shared machine, at load averages of 30-140 and one run each, the closed channels were 113,112 without these changes, 56,885 without the third, and 5,861 with all.

On an idle machine, six runs shared the memory and the caches, three of each build. That is harder than the single runs above. The counts are from the outage on:

| Build | Closed channels, each run | Closed earlier, while the leases were granted |
|---|---|---|
| Before | 125, 63,124, 2,124 | 16, 11, 5 |
| After | 180, 0, 0, 0, 0 | 0, 0, 0, 30, 245 |

Six other runs before and four after were cut off by a limit of 200 s that was too short, and have no result.

## Grants on two cores

While 4,000 callers grant leases, both cores are saturated, and `clientv3` gives the first renewal of a lease only 5 s. It then closes the channel and stops renewing,
so the lease expires at its TTL. No run had more expired leases than closed channels. A throwaway build timed the first responses:

| Cause | Evidence | Change |
|---|---|---|
| Grants continued at full speed while renewals queued. The input delay stayed near 20 ms, so no gate closed. | First responses took 5-8 s at worst, and grants one commit of 1-4 s. | While 2,048 renewals are in flight and take 0.5 s, a member grants 50 leases a second. |
| Responses are in order, so a first renewal waited for the repeat before it, which had the lowest urgency. | Read in the code | A repeat has the urgency of the requests behind it. |

Eleven runs of two cores each shared an otherwise idle 32-core AMD EPYC with one of four cores. That is harder than the runs above.

| Build | Channels closed during the grants, each run | Closed later |
|---|---|---|
| Neither change | 7,341, 2,553, 4,623 | 0, 0, 637 |
| Paced grants alone | 1,814, 452, 876 | 0, 31, 0 |
| The urgency alone | 619, 4,999 | 0, 0 |
| Both (chosen) | 97, 2,382, 0 | 0, 2, 0 |

The gain of the urgency is within the spread. The run of 400,000 leases on four cores closed no channel, and its slowest first response took 0.6 s.

A stream at its limits is not read, so the member did not know that a lease had a renewal waiting. After 0.5 s of that, the leases that it may name get the failover period. No run showed a loss from this.

## Left

**Two cores still close channels.** In the run with 97, no first response that one member timed took over 4 s, but it twice ended its streams as bypassed, at stalls of 1.0 and 1.3 s that load had caused.
A further build kept the streams until a stall was three times the commit latency, and raised the rate of grants over 4 s. It ran only on two cores of a machine with a load average of 40-80.
One run closed 719 channels, and two did not finish their grants, so it was not adopted.

Each repeat still costs a read and a response, because clients may count responses. A stream with more than 4,096 due leases can still need a command for each repeat.

## A window of grants

Pacing began only at 2,048 slow renewals, and ended at once, so the rate of grants swung between 50 a second and no limit. An independent review (a model) proposed two designs, and a throwaway build had both:

- **Window.** A grant keeps a slot until its first renewal is answered, or for 0.5 s. The number of slots halves when a first renewal takes 0.7 s, and grows by 3% in each 100 ms while they are fast.
- **Barrier.** The first renewal is answered after a read barrier, with the TTL that the grant has left. No member applies it.

`BenchmarkGrantBurst -leases 250000 -clients 250` grants for a minute, on a 32-core AMD EPYC that other work shared. Three runs at a time had two cores each.
With two cores for the three members and four for the clients and the store, the earlier pacing closed no channel, and its slowest first response took 2.2 s. So the cases are harder:

| Build | Members on one core, clients and store on another: closed channels | First response p99, s | Granted, thousands | All on two cores: closed channels |
|---|---|---|---|---|
| Pacing | 2,824, 1,075, 42 | 5.7, 5.2, 3.8 | 111, 107, 103 | 0, 0 |
| Barrier | 1,534, 323, 0 | 5.5, 4.9, 3.3 | 93, 92, 113 | 0, 3 |
| **Window** | 2, 0, 0 | 3.4, 2.3, 2.4 | 105, 114, 126 | 189, 0 |

The barrier saves little, because the wait is for the same processors. It would also answer without renewing, and needs its own check of permissions.

The kept window has no limit until a first renewal is slow, so that a load of leases that are never renewed keeps its speed, and it allows for a slow store.
While the hypervisor took about a quarter of the processors' time, it closed 333 and 74 channels on one core, against 0 and 84 for the throwaway window and 1,914 and 1,142 for pacing. Three runs of it alone closed 2, 595 and 155.
It granted 28,000-48,000 leases there, against 66,000 for pacing. These runs preceded the cap of 2.5 s on the allowance for a slow store.

With three members on one core, a stall of their processors also ends keep-alive streams as bypassed or without a leader: 0-366 streams in six runs. Runs that ended none closed as many channels
(278, 302 and 1,504), so that loop is not the main cause, and was left. [3.21](bugs/3.21-renewal-burst-outruns-cpu.md) has the trace.

## Standing renewals that fill the processors

Three members shared one core, and the clients and the store had three others (`BenchmarkGrantBurst -leases 250000 -clients 250 -member-cpus`). With `-grant-ttl 15s`, about 80,000 leases fill that core.
A throwaway build counted each second. In one collapse, 2,500 renewals a second came due on a member, which read 25,000 requests, proposed 10,000 commands and sent up to 8,000 hedges.

Each row adds a change to those above it, and is one run with the counters.

| Change | Closed channels | Slowest first response, s | Granted, thousands |
|---|---|---|---|
| None, with a TTL of 60 s | 1,276 | 6.0 | 170 |
| A repeat shares the command in flight, after a barrier; TTL of 60 s | 0 | 3.3 | 194 |
| The same with a TTL of 15 s, as in all rows below | 3,802 | 6.1 | 91 |
| First renewals pass the window. After a backlog, the window of grants may fall to 1, and gains 10 a second | 0 | 5.0 | 71 |
| A peer with a backlog declines hedges (not kept) | 91 | 5.8 | 89 |
| A backlog cuts the window of grants to 64 at once. A lag of apply of 200 ms limits the window of renewals for 2 s | 0 | 3.7 | 79 |
| Retries before an urgent request pass the window too (without counters) | 1 | 5.4 | 78 |
| During a backlog, hedges need a lag of 1 s | 0 | 1.8 | 72 |

The kept build and the earlier one then ran without counters, on a shared machine at load averages of 5-70, which changed the speed of the core. These are the closed channels of each run:

| TTL, s | Before | After | Granted before; after, thousands |
|---|---|---|---|
| 60 | 0, 373 | 0 | 250, 209; 163 |
| 15 | 103, 1,643 | 15, 0, 2 (with counters) | 87, 82; 79, 84, 67 |
| 10 | 7,403 | 1,997 (with counters) | 64; 47 |

In the last run no first response took over 4 s. Grants had all but stopped, and the standing renewals alone exceeded the core for 10 s.

**A shared repeat** needs three things. The barrier shows a revocation or a change of permissions that was acknowledged before the repeat. The renewer restarts its own timer.
The other members count from the command, but add their failover period, so the repeat must be within that. Otherwise it gets a command, as it does if another member has since renewed the lease.
Its TTL in the response counts from the proposal, so that promise needs no failover period. A barrier has no hedge, so a repeat also gets a command once a hedge has won on its stream.

**Why grants slow down so early.** A lease adds its load a third of its TTL after the grant. In the row with 3,802, each member granted 1,000-1,900 leases a second at a latency of 0.4 s until 2 s before the collapse.

**The window of renewals fed itself.** It grows with the latency, which on saturated processors grows with the window. The lag of apply was to prevent that, but most samples were 0 while commits took 2 s.

Costs and limits:

- For 30 s after a backlog (2,048 renewals in flight for 0.5 s), a member grants some hundred leases a second at most, and about one while it lasts. That holds only if [its processors are saturated](bugs/45.1-slow-store-throttles-grants.md).
  Before that condition, with the store and the clients saturating two cores, 244,000 leases took 6 minutes to grant on two others.
- That one slot remains, so that no client can stop the grants of all others. A load that keeps granting for hours beside a lasting backlog can therefore still exceed the capacity.
- A member that loses much of its CPU, or takes over the clients of others, can have more standing renewals than it can serve. No limit on grants prevents that.
