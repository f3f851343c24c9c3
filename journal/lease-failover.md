# Only the renewer expires a lease at its TTL

## Problem

Up to release 0.3, any member expired a lease once its own serving time had passed. That shows that it could commit, not that the client's member could.
The guards needed the failing member to report in time over the failing path (lag marks), or computed a downtime from dates. Bugs 3.3, 3.5, 3.18, 3.19 and 3.20 stayed open,
and three prototypes that removed losses were undone because they made expiry late.

Two runs on member processes showed how wide the fault was:

- Seven members on links of 100 Mbit/s lost 16 to 107 of 140 renewed leases after a burst of 6 s, while all passed `/readyz`.
- A pause of one of seven members lost 30 of 200 leases of 10 s, although the clients had all endpoints and gRPC's shortest keepalive.

A client that is moving or in a backoff looks like a dead one, so no design has both a tight bound and no loss. The decision: a late expiry is acceptable, and an early one is not.

## The write stall

In the congested run, every entry of a member's group restarted its stall timer, so batches that waited for 10 s showed a stall of at most 2 s.

| Option | Result |
|---|---|
| Restart only at an entry with an own batch | A newer batch that overtakes a starved one still hides it. Not run. |
| The age of the oldest pending batch | A prototype lost no lease in two runs. But a store of 2 s has a write p99 of 2.8 s, above the 2.5 s at which `/readyz` fails. |
| **Both, less the hedge delay of a PUT** | Chosen. An entry without an own batch changes nothing, and one with it leaves the time by which the oldest is overdue. |

## Design

[The manual](details/leases.md#when-a-lease-expires) has the rules. A review proposed them in outline, and these parts changed when they were checked against the code.
The rejected options were reasoned about, and not run.

| Proposal | Fault | Built instead |
|---|---|---|
| Apply stores the renewer with the lease | It needs a new feature version. Only the renewer itself needs to know, and only until it restarts. | One bit in memory: the renewal's batch was this process's own. Unknown means another member. |
| The proposer of the last renewal serves the client | A hedge is proposed by a peer. A stalled renewal can commit after its client has moved, even after its renewal on the next member. | A request clears the claim, and only an answer from the member's own proposal restores it. An apply does not. |
| Wait a minute while the renewer lags | The log names neither the member that forwarded a renewal nor the one to which the client went next. Records do not name a log incarnation either. | Any mark delays the leases that are in a failover period. Leases with a healthy renewer are not delayed, so a slow store alone delays nothing. |
| The renewer never waits for a lag | A lease that is granted on the only healthy member, and renewed through the others, survived in 0.3. | It still waits for an unlinked lagging majority. |
| A new member expires nothing for 144 s | Members that restart more often never expire a lease. | The period also ends that long after the TTL, on the lease clock. Members tick each second while a lease is overdue. It is 150 s, to leave time for the renewal. |
| The period follows a start | A pause or a time out of service also causes backoffs. | Any absence of 10 s gives a period of its own length and the failover period, by the monotonic clock. |

The ticks for overdue leases have a side effect: they run while only the renewer is interrupted. A renewer that adopted them would have no grace period left on its return, so own renewals ignore the lease clock.

### Shortening the reconnect period

| Evidence | Result |
|---|---|
| Another member has served for longer | Used, at no cost: that member expires the lease by its own rules. |
| The client has renewed through this process | Used: the member is then the renewer. |
| The cluster or the member is new | Rejected. Clients that started first are in a backoff for each endpoint. |
| Other members served during the downtime | Rejected. That is bug 3.20. |
| The host's boot clock, stored in the data directory | Not built. It would shorten the period after a quick restart on one Linux host, for another stored format. |

### Mass expiry

Every member now has its own part of a mass expiry, and seven members with five commands each would fill the entries. Each proposes its first command at once, and the rest in the order of rank.
A first version let each poll propose one more. Two waiting members then kept each other waiting: 22,000 of 60,000 leases were left 3.5 s after their TTL, on simulated time, against none.

## LeaseTimeToLive

A member that did not see a renewal took its age from the store's date, so a step back made it promise too much (bug 3.8).

| Option | Result |
|---|---|
| Only the bound of the lease clock | Safe, but it allows 2.8 s for each tick that may have happened. In an old cluster, each rolling restart would report 0 for a lease past a quarter of its TTL. |
| **Running members log the ages** | Chosen, with that bound as the fallback. The query and its answers are expiries with a position beyond the log, which every release applies as no-ops. |

Without the date, the fallback had a hole. A new member's first tick omits the time before its start, so each start could take up to a minute from the lease clock.
With a start every 40 s, a member promised 28 s too much. A member that answers a query now ticks first, and a new member leaves its first tick to a member of 0.3.
It first did so for a minute. An independent tester (a model) crashed that member too, and got a TTL that was 25 s too high, so it now waits only for one regular interval.
If a member crashes repeatedly while the renewer counts time and no answer arrives, [the date covers the lost time](bugs/11.10-ttl-too-high-without-age-answers.md).

## What stays

The rules that end or hedge a stalled stream stay. They no longer race an expiry, but `clientv3` closes its channel one TTL after the last response, which ends a `Session`.
The lag marks and the suspension command stay too, and members of 0.3 still act on both.

The measured downtime, its query and the census of lagging members are gone. The timers' code is no smaller, at about 1,380 lines against 1,290, because the logged ages take about 160.

## Cost

A lock whose holder dies with its member is free 20 s later, and 150 s after a restart of all members. While a lease is overdue, an idle cluster writes about three entries a second.
A renewal takes the timers' mutex twice more. A start logs one query, and one answer of up to 1,024 pairs from each member.

## Results

All runs shared a 32-core machine with other work, at a load average of 15 to 50.

| Run | Release 0.3 | This design |
|---|---|---|
| Bursts on 100 Mbit/s, 140 leases | 16, 19 and 38 lost | None in 150 s, three runs. Writes still collapse, and `/readyz` now fails. |
| One of seven members is paused for 25 s, 200 leases | 30 lost | None, three runs |
| `BenchmarkMassExpiry`, three alternating runs: the last expiry | 10.9, 9.3 and 9.0 s | 11.5, 12.4 and 10.8 s. Each member waits for its rank before its turn. |
| The same: write p99 | 231, 160 and 137 ms | 170, 203 and 127 ms |

The stall timer and the failover period were not run separately.

Of 10,800 fresh simulation seeds, none expired a lease early, and two exceeded the simulation's bound. Both were interruptions, which the manual excludes and the simulation did not.
In seed 92001097 the renewer's writes stalled for 1.7 s after a fault; earlier, the first member to recover had expired the lease. In seed 93004857, seven unlinked members with 30 PUTs a second stalled each other.
The checks now exclude the stalls that the log reports. Seed 658 found a fault that the date had hidden: one distant vacancy displaced all nearer ones, so a member reported 0 for new leases.

## Independent check

An independent tester (a model) found two more losses on member processes.

| Loss | Cause | Fix |
|---|---|---|
| A fourth run of the bursts, at a load average of 150, lost 80 of 140 leases from second 138 | The collapse never ends, and some clients get no renewal through. The three runs above had only ended before the minute of serving time. | The failover period counts from the last time at which most members were marked. A renewer still expires its answered leases at their TTL. |
| All members lost their whole network for 30, 55 or 130 s. 10, 4 and 4 of 23 leases of 5 s expired 25 s after its return. | The clients were in backoffs of TCP and gRPC, and an outage of the store was no absence. | Hearing neither the store nor a peer is an absence. |

The first fix had no bound. A store of 400-1,500 ms marks all members, so a killed member's lease of 2 s still existed after 190 s, while other clients renewed.
The delay then ended after 10 minutes, and was removed with the arrival of [flow control](flow-control.md). The loss had shown in only one of the tester's four runs, so the passing runs after the fix do not prove it.
