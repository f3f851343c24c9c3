# 3.3 Leases that were renewed through lagging members expired

Status: fixed, within the bound of the [failover period](../lease-failover.md)

## Final fix

Only the member that last renewed a lease expires it at its TTL. The others wait 20 s, which needs no mark, and up to a minute while any member is marked. That replaces the census under "Delayed expiries", and with it the late expiries beside a slow store, a lagging half or a stalled minority. A longer lag, and a single call of `KeepAlive`, are documented limits.

Tests: `TestShortLeasesOutlastASuddenFaultOfTheirMember` in `tests/leases`, `TestLagDelaysExpiryWithinABound` in `internal/replica/lease`, and `TestOnlyALaggingMajorityOfOthersDelaysOwnLeases` in `internal/replica`.

The sections below describe release 0.3 and its tests.

## Found by

An independent tester (a model) of clusters under stress. The project had recorded the case of frozen disks.

## How it showed

Two of three members lagged behind a bulk load, or had frozen disks. They stayed in service, and 16 of 30 renewed leases of 10 s expired.

## Cause

A member answers a renewal only once it has applied it. Clients gave up after one TTL without a response, while the member that kept up counted the time.

## Fix

A lagging member hedges an overdue renewal: a peer with at most half its lag proposes a copy, and returns the result (`internal/api/lease_hedge.go`). A peer ignores a request that is over 4 s old.

Two other designs were rejected without a trial. Always ending the streams fails clients with one endpoint, and sends the others to a random member that may lag too. Suspending the timers lets any bulk load delay all expiries, and `clientv3` gives up anyway.

That needs a link to a peer of release 0.3. A member that hears no peer ends a stream once it lags by a third of the TTL. Its client must then find a member that keeps up, or renew within the [delay of expiries](#delayed-expiries).

## Cost

Each renewal is inserted into a map and removed from it. A hedged one is two commands. The speed was not measured.

## Test

`TestLaggingMemberRenewsThroughAPeer` in `internal/api`, and `TestLaggingMajorityGoesOnServing` in `tests/overload`. `TestLaggingMemberWithoutPeerLinksEndsKeepAliveStreams` is an expected failure.

## Independent check

An independent tester (a model) of the fix lost 90 of 90 leases whose clients had only the two frozen members. A log with a full backlog commits nothing, so the member's next renewal raised its write stall. It then took the store for unreachable, and ended all keep-alive streams with `no leader`.

A lagging member now blames the store only if its PUTs or its reads of the records fail. Other calls with `hasleader` still get `no leader` there, as in 0.2, so that watches and logins move (`hasLeader`). The case then lost no lease.

`TestLaggingMemberWithStalledWritesRenewsLeases` in `tests/overload`, and `TestLaggingMemberWithStalledWritesHasALeaderOnlyForRenewals` in `internal/api`.

A second independent tester (a model) then lost 32 and 38 of 90 leases while the only healthy member ran 0.2, which ignores hedges. Each attempt on a frozen member took the request timeout of 7 s, where 0.2 answers `no leader` at once.

Keep-alive streams now get `no leader` too once a round of hedges has gone unanswered (`canRenewLeases`). That lasts until a peer answers or those renewals time out. The case then lost no lease, with TTLs of 15 s and 20 s. Test: `TestLaggingMemberWithUnansweredHedgesHasNoLeaderForRenewals` in `internal/api`.

A tester of those repairs found that a member without peers took its own uncommitted claim for a lag, so a store stall of 1.7 s ended its streams and lost up to all leases of 3 s.
It now ends them only for a lag behind committed entries (`TestUncommittedClaimEndsNoKeepAliveStream`).

## The rest

A member that receives entries late, and hears no peer, has not read the entries before its renewal. Take two runs that differ only in whether one of those revokes the lease. The member sees the same in both, so it can send neither a TTL nor 0. `clientv3` then stops renewing, whatever the other members do with their timers.

That argument does not cover a member that holds all those entries, and only applies them late. A prototype decoded each entry at its commit, and answered a committed renewal unless an unapplied entry revoked or expired the lease, or had an auth, alarm or time command. It ran only without authentication, because a renewal's permission depends on the attached keys.

Two of three members without peer links had frozen disks, and 90 clients with leases of 10 s had only those two. Each cell is one run:

| Puts every 60 ms for each client | Frozen for | Client | Lost without the prototype | Lost with it |
|---|---|---|---|---|
| 12,000 bytes | 35 s | Calls `KeepAlive` once | 90 | 90 |
| 12,000 bytes | 50 s | Calls it again | 90 | 90 |
| 1,500 bytes | 35 s | Calls it once | 90 | 0 |
| 1,500 bytes | 50 s | Calls it again | 0 | 0 |

It can help only until the log's backlog of 64 MiB is full, and until then calling `KeepAlive` again kept the leases too. It was not merged: it repeats apply's rules outside apply, where a mistake confirms a renewal that never took effect. That part is open, and not impossible.

## Delayed expiries

A second prototype, by a developer (a model), suspended the timers while a member's record or batches showed a lag. It saved 10 of 10 leases of clients that call `KeepAlive` again. It had no bound, and was not merged.

A bounded form is merged (`internal/replica/lease/lag.go`). A member whose group holds at most half of the members delays expiries while most records are marked as lagging, and for 10 s afterwards. A lagging minority normally leaves service instead.
The timers keep running, and the delay ends one minute after each lease's deadline, so neither repeated lags nor any client can extend it.

Cost: abandoned leases then expire up to a minute late, also if the lagging members have crashed within the last 90 s. Such a member reads the records once a second while a lease is in its last 3 s or overdue. Members before 0.3 do not wait.

`TestLeaseOutlastsALaggingMajorityWithoutPeerLinks` in `tests/overload` freezes the disks of two of three member processes until 20 s after a backlog is full. Its lease of 10 s survived 3 of 3 runs, and expired in one run with a delay of 0.
`TestLaggingMajorityDelaysExpiryWithinABound`, `TestGracePeriodFollowsALaggingMajority` and `TestRepeatedLagsDelayExpiryOnce` in `internal/replica/lease` check the bound.
`TestLeaseOutlastsALagOfOverAMinute` there, and `TestLeaseOutlastsStalledWritesBesideThePreviousRelease` in `tests/overload`, are expected failures.

## Repairs of the delay

An independent tester (a model) of the delay found three faults on member processes. Each case was repeated after its fix (`internal/replica/leases.go`).

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| Without peer links, a store at 150-400 ms delayed abandoned leases of 20 s and 30 s to 82 s and 92 s. At 300-700 ms, one of 10 s lasted 99 s | The mark includes a fetch lag of 1 s, and stays until that is below 0.5 s | A record also says whether the lag is minor: under 1 s in apply and under 3 s in all, for 2 s. One lag must be major. [Undone](#check-of-the-repairs) | 29 s and 40 s (one run); 14 s and 25 s (two runs), against 18 s before the delay existed |
| One of four or two of five members were killed, and two had frozen disks: 80 of 80 renewed leases expired | A crashed member counted for 90 s, although the lagging members did not count it and stayed in service | Healthy members are counted as in the census of a member without links | None expired (one run each) |
| Two lagging members that were linked only to each other expired overdue leases 2 s after the thaw, not 14 s | Their group was a majority | A member that trails a healthy one, and lacks a link, checks the records too | 12 s and 14 s |

The first attempt wrote no record when only the new field changed, so a lag stayed minor and all 80 leases expired again.

Cost: a healthy member whose record is over 15 s old is not counted, which can delay expiries within the same bound.

Tests: `TestLaggingMajorityIgnoresCrashedMembers` and `TestOnlyALaggingMemberIsBehindAHealthyOne` in `internal/replica`,
and `TestEachChangeOfTheLagMarksIsWrittenAtOnce` in `internal/replica/registry`.

## Check of the repairs

An independent tester (a model) of those repairs found two faults on member processes.

**Minor lags expired renewed leases, which was a regression.** Two of three unlinked members had a store latency of 500-600 ms. Leases of 2-5 s expired in 6 of 6 runs, some while both passed `/readyz`.
Their lag of 1.9 s counted as minor, although renewals took longer than those leases had left. The distinction and its record field `lag_minor` are removed, because an early expiry is worse than a late one.
Four runs then lost 0, 0, 0 and 60 of 60 leases, the 60 about 14 s after both members first failed `/readyz`.

**A linked lagging half stayed in service, and no expiry was delayed.** Two of four members were linked only to each other, and had frozen disks. 80 of 80 leases expired in two runs.
Their census counts no healthy member outside their group, while the others required a lagging majority. Two or more lagging members now delay expiries at a tie too.
Two runs then lost none. The cost is the same delay of up to a minute: abandoned leases ended 15 s after the thaw. The case "two of four lag" of `TestLaggingMajorityIgnoresCrashedMembers` expected the wrong result, and now expects a delay.

## Stalled writes

A slow member without peer links can lose every race for a log position. It then takes the store for unreachable and measures no lag, so its mark ended and no expiry was delayed.

A member now also marks its record once its writes have stalled for 2.5 s while others commit, and such a stall of 1 s keeps a mark (`lagMark` in `internal/member/lag.go`).
With 800 ms more store latency on two of three members, 60 of 60 leases of 2-5 s expired before the fix, and none after it, nor at 600 ms (one run each).

Cost: such members count as lagging in `tailrace status` and in the others' census, and can delay abandoned leases within the same bound. Without peer links, at 20-80 ms and 60-160 ms, those expired as before (one run each).
Tests: `TestLeaseOutlastsStalledWritesOfAMajorityWithoutPeerLinks` in `tests/overload`, which fails without the fix, and `TestStalledWritesSetAndKeepTheLagMark` in `internal/member`.

## A linked lagging minority

Two of five members that were linked only to each other counted no healthy member, and stayed in service with frozen disks. The other three delayed nothing, and clients with all endpoints lost 5 of 80 leases.

The census now counts the records that are ahead and under 15 s old if they outnumber the lagging members. The pair then left service, and no lease expired (one run each).

Cost: if that majority crashes, the pair can stay out of service for up to 15 s, as a single member already could. Test: `TestLinkedLaggingPairCountsAnUnlinkedHealthyMajority` in `internal/member`.

## A stalled minority, and a sudden stall

An independent tester (a model) of the marks for stalled writes found two faults on member processes without peer links.

**Two stalled members of five delayed every expiry by 61 s, which was a regression.** They read the log without a lag, so each of their heartbeats overtook the healthy records, which then counted as crashed.
An attempt also counted a record under 8 s old that was ahead of where the marked ones had been within 15 s. Abandoned leases were then 1 s late.
But another independent tester (a model) showed that clients with only the stalled members as endpoints then lost 60 of 60 leases, against 0-6 before. An early expiry is worse, so it was undone.
`TestStalledMinorityDelaysExpiryOnlyUntilTheNextHeartbeats` is expected to fail.

**A sudden stall of two of three expired 1-2 of 15 leases of 5 s.** The mark was in the bucket, but reading it took two checks, 1 s apart.
In the last second before a deadline, each poll now checks unless expiries are already delayed. No such lease then expired, with log PUTs 3 s late (two runs) or all requests 800 ms late (one run).
The second setting has no margin, so it can still lose one. Cost: a member that lacks links reads the records up to four times in that second.
Test: `TestLagMarkShortlyBeforeTheDeadlineDelaysExpiry`, which fails without the fix.

## Remaining losses

Both attempts were undone.

| Case | Attempt | Result | Expected failure |
|---|---|---|---|
| A lease ends before the mark is written. With log PUTs 3 s late, 8 of 15 leases of 3 s expired | Mark a stall after 1 s, not 2.5 s. It ran on member processes | That case lost none. But with all requests 800 ms late, 11 of 15 leases of 2 s expired in one of two runs, and at 3 s, 13 of 15 of 5 s. Without any fault, a store at 100-250 ms delayed abandoned leases by 16 s more (one run each) | `TestStallIsMarkedBeforeAShortLeaseExpires` |
| The lag outlasts a lease by over a minute | A delay of up to 24 hours. It ran on simulated time | The lease survived, but so did abandoned ones, and both tests of the bound failed. A slow store alone would then keep a dead holder's lock | `TestLeaseOutlastsALagOfOverAMinute` |

No fix is possible if the member that keeps up runs a release before 0.3. It reads no mark, and the stalled members can reach it neither through the log nor by a link.
It commits the expiry, and every member must apply that as it does.

## Late expiries

These cases are open. The first two attempts ran on member processes, and the third in unit tests. Each was undone because an early expiry is worse than a late one.

| Case | Attempt | Result | Expected failure in `internal/replica` |
|---|---|---|---|
| Without peer links, a slow store alone delays abandoned leases by up to a minute of serving time | After the minor lags above: no delay if every member is marked | At 150-400 ms, a lease of 10 s ended after 15 s, not 79 s. An equally slow store for all lost no lease. But at 400-900 ms, with 900 ms more on two members, 60 of 60 renewed leases expired, against none | `TestSlowStoreAloneDelaysNoExpiry` |
| A lagging half delays them even after it has left service | A linked half leaves service too, and a tie delays nothing | Clients with only those two endpoints lost 80 of 80 leases, against none | `TestLaggingHalfOutOfServiceDelaysNoExpiry` |
| With few writes, heartbeats are 30 s apart, so two stalled members of five still delay them | A healthy record counts for 33 s, not 8 s | Crashed members counted for as long, so the stalled majority of the running ones got no delay | `TestStalledMinorityOfAnIdleClusterDelaysNoExpiry` |

## Tests without the fix

Each test under Test and Independent check fails with its part of the fix removed: the hedges, either branch of `canRenewLeases`, the reads of the records as evidence of the store, and the use of `GetApplyLag`.
`TestOnlyALaggingMemberIsBehindAHealthyOne` fails if `isBehindHealthyMember` always returns false, but passes without its call in `hasLaggingMajority`. It covers only the predicate; the run on member processes showed the repair itself.

## The simulation

Seed 83006580 was attributed to the delay, but simulated members never mark their records, and its trace shows no delay. Bug 3.9 has [its cause](3.9-late-expiry.md#seed-83006580).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds for a member that has not received the entries; the journal itself names an unbuilt fix for the other part, so "no fix is possible for the rest" is too strong.
- With two of three disks frozen for about 45-50 s, clients that call KeepAlive again lost none of 80 leases in eight runs, and in a longer freeze an abandoned lease of 5 s ended after 66 s. All 80 expired when other members had just crashed (one of four, two of five), and without peer links a store at 150-400 ms alone delayed abandoned leases by a minute.
- With two frozen disks, none of 80 leases expired after a crash of one of four members, or on a linked pair of three, but all did on a linked pair of four, which stayed in service. Without peer links, 500-600 ms more store latency on two of three members counted as minor, and 2-47 of 60 renewed leases of 2-5 s expired while both were ready (four runs), against none before the repair.
- The linked lagging pair of four lost no lease; a slow majority lost 0, 0, 0 and 60 of 60, the last in the open case of stalled writes. The changed tests are justified and as strict (10 of 10 mutations fail them), but a tie also delays abandoned leases by a minute after both lagging members have left service.
- The original cases lost no lease, but a sudden stall of two of three unlinked members expired 1-2 of 15 leases of 5 s (two runs). Two stalled members of five or seven delayed every expiry by 61 s, against 1-2 s before with five.
- The original cases (a ramp to 800 ms, and a linked frozen pair of five) lost no lease, but a sudden stall of two of three unlinked members expired 1-2 of 15 leases of 5 s (two runs). The fix lets two stalled members of five or seven without peer links delay every expiry by 61 s, against 1-2 s before with five.
- Stalls of two of three, two of four and three of five unlinked members lost no lease, and beside two stalled members of five, abandoned leases were at most 8 s late. Clients with only those two endpoints lost 60 of 60 leases (three runs), as on 0.2, against 0-6 in 45 s before the fix; clients with all endpoints lost none.
- After the undo, clients of only a stalled minority lost none of 60 leases in 45 s (three runs), against all 60 with the build before it.
