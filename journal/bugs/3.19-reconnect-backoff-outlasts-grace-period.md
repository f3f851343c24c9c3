# 3.19 Clients reconnected too late to renew after a downtime of all members

Status: fixed by a [reconnect period without dates](../lease-failover.md)

## Final fix

A member that starts expires no lease of another process for 150 s. That replaces the measured downtime and its query.

Tests: `TestReconnectPeriodDependsOnNoDate` and the others in `internal/replica/lease/restart_test.go`.

The sections below describe release 0.3 and its tests.

## Found by

An independent tester (a model) of the lease fixes.

## How it showed

After three members were down for 50 s, stock clients that called `KeepAlive` again lost 147 of 180 leases of 5-15 s. Release 0.2 does the same. In a crash loop (4 s down, 1.5 s up), they lost 63-102 of 360.

## Cause

gRPC's reconnect backoff grows with the downtime, up to 144 s with its jitter. A start gave at most 10 s. The ticks of the fix of bug 3.9 also added up the uptimes that such a client missed.

## Fix

A member that starts extends each lease by the time since its renewal that the lease clock has not counted, up to 144 s, less what a renewed lease has left anyway (`internal/replica/lease/reconnect.go`). Ticks log that period, so a member that starts later neither shortens nor repeats it. Both cases then lost no lease, in one run each.

Members before 0.3 ignore the period.

## Cost

An abandoned lease expires later by the downtime, up to 144 s, and the bound in the manual now includes that. If all members were down at once, a forward step of the store's date has the same effect, and so has a store's date that is over 10 s behind the host's clock. Members log one tick a second while a lease has a reconnect period. A timer takes 8 more bytes.

Two tests had the earlier bound. `TestRestartOfAllMembersLeavesTimeToRenew` now expects 50-55 s from feature version 3, not 10-15 s.
The simulation allowed 60 s for all final expiries. It now bounds each by its own lease: the TTL, one grace period, the reconnect period of the member that started first, and 3.1 s for ranks and latency.
It takes the time from the renewal to that start as downtime, or 144 s if a date was wrong in that run.
An independent tester (a model) who read that found it looser for late grants, late renewals and leases of 12 s, so the previous bound on all expiries now applies too.
Neither bound notices a missing refutation after a date fault.

## Test

`TestLeaseOutlastsTheReconnectBackoffAfterDowntime`, `TestLaterMembersNeitherShortenNorRepeatTheReconnectPeriod` and `TestCrashLoopLeavesTimeToReconnect` in `internal/replica/lease`. `TestLeaseOutlastsTheReconnectBackoffBesideThePreviousRelease` in `tests/leases` is an expected failure.

## Steps of the store's date

The first fix measured the downtime by that date alone. A forward step added a reconnect period at a rolling restart, and a backward step removed it.

The downtime now follows the later of that date and the host's clock. If both are over 10 s before the renewal, it is 144 s.
A member that starts with reconnect periods logs a query, and a serving member without any refutes it (`downtimequery.go`).
Both commands are expiries with a position beyond the log, which 0.1.2, 0.2 and every feature version apply as no-ops. No format changed.

This change was undone once, because `TestOutageAfterTwoSlowStoreCallsDoesNotCountTowardTheTTL` failed. The cause was not load: it failed 10 of 10 runs with the change, and passed 300 of 300 without it, in 20 copies on one core.
Its fixture has no store time, which the change took for a backward step. An unknown store time now gives no downtime, and the test is unchanged.

An independent tester (a model) who read the change asked about a paused member that refutes the period and then dies. On simulated time, that expired a lease early.
A member now refutes nothing until as much time has passed as its interruption lasted, up to 144 s.

| Three member processes, one run each | Result |
|---|---|
| Down for 50 s, and the date steps back by 5 minutes | Stock clients kept 45 of 45 leases of 5-15 s |
| The date steps forward by an hour, then a rolling restart | An abandoned lease of 60 s ended after 64.1 s |
| The date is always 40 s behind the hosts, rolling restart | 61.4 s |
| The same, but all members are killed and start at once | 73.1 s |
| The date is always 2 minutes behind, and two members of 0.2 or of 0.1.2 are upgraded | 60.7 s and 60.8 s, with equal hashes |

Tests: `TestBackwardDateStepKeepsTheReconnectPeriod`, `TestRollingRestartAfterADateStepAddsNoReconnectPeriod`, `TestRefutationFromBeforeADowntimeKeepsTheReconnectPeriod`,
`TestInterruptedMemberDoesNotRefuteTheDowntime`, `TestConstantClockOffsetNeverShortensTheReconnectPeriod` and `TestRollingRestartWithAConstantClockOffsetAddsNoReconnectPeriod`.

Three cases stay open when all members were down at once, each with an expected failure:

- A date that was ahead, and is corrected during the downtime, shortens the period (`TestDateCorrectionBelowTheDowntimeKeepsTheReconnectPeriod`).
- A forward step lengthens it (`TestForwardDateStepAddsNoReconnectPeriod`).
- A date that is always over 10 s behind the host's clock looks like a backward step, and lengthens it (`TestConstantClockOffsetAddsNoReconnectPeriod`). This change caused that. It stays, because an early expiry is worse than a late one.

A prototype for the last case subtracted the offset that members had last seen before the downtime. On simulated time, that test and the one of the rolling upgrade then passed.
But if the date stepped back by 45 s between a renewal and a downtime of 50 s, the lease lasted 7.6 s after the restart, not over 48 s. The prototype was undone.
A safe fix needs the offset at each renewal, which no entry or lease record holds.

## A step just above the downtime

An independent tester (a model) of that change lost up to 36 of 90 leases after a downtime of 50 s with a backward step of 53 s or 54 s.
By the stepped date, a renewal that the member replayed seemed to follow its start, so it got no period.

While the date is over 10 s behind the host's clock, only a vacancy of the log now shows that a renewal followed the start. Both steps then lost none of 90 leases, in one run each (54 s with wiped disks).
`TestBackwardDateStepKeepsTheReconnectPeriodOfAReplayedRenewal` fails without the fix. `TestLeaseGrantedAfterTheStartHasNoReconnectPeriodWithAClockOffset` checks that later leases gain nothing.

## A rolling upgrade with a wrong date

The same tester upgraded three members of 0.2 within one TTL. With a date always 90 s behind, an abandoned lease of 60 s outlasted 104 s, and after a forward step 150 s.
Release 0.2 refutes no query, and each upgraded member has periods of its own.

This is open (`TestRollingUpgradeWithAClockOffsetAddsNoReconnectPeriod` is an expected failure). A prototype took a serving member of 0.2 as a refutation, and that test then passed on simulated time.
But such a member does not report that it was itself interrupted. With one in `TestInterruptedMemberDoesNotRefuteTheDowntime`, the lease expired early, so the prototype was undone.

## A renewal beyond an unwritten position

An independent tester (a model) of the repairs held the PUTs of one log position, and killed all three members after later positions were written.
After 24 s of downtime, 5 and 3 of 200 leases of 5 s expired (two runs). After 30 s, 8-16 expired with a backward step of the date, and none without one. No run without such a position lost a lease.

The restart fills the position, so the old renewals commit after a vacancy that follows the start, and `measureDowntime` returns 0. A vacancy proves when a renewal committed, but not when its client sent it.

A renewal now keeps as much of its lease's downtime as followed the timestamp of its entry (`computeRetainedDowntime`). That applies only if the entry's writer had not seen this member's first vacant position commit,
so later renewals end the period even with a wrong date. The change can only lengthen a lease, and no format changed.

The case then lost none of 200 leases in two runs, against 4 in one run without the fix. It also lost none after 30 s with a backward step of 300 s (one run).
Tests: `TestRenewalBeyondAnUnwrittenPositionKeepsTheReconnectPeriod`, which now runs three members up to the expiry, and `TestRenewalAfterTheRestartEndsTheReconnectPeriod`.

The simulation's bound for each lease had the same mistake: it dated a renewal by its commit, so seeds 84001422 and 84001454 required the early expiry.
It now uses the entry's timestamp if that precedes the start of every running member and the commit follows the first of those starts. Its other bounds are unchanged.

One case stays open. Feature version 3 stores the log time as the renewal's date, and the entry that fills the position has advanced it. A member that starts from that state, as in a second restart, finds no downtime.
That version's results are frozen, and feature version 4 stores the entry's own timestamp. `TestRenewalBeyondAnUnwrittenPositionOutlastsASecondRestart` is an expected failure at version 3, and passes at 4.

## A long replay

An independent tester (a model) of the core wiped the only member, whose replay then took 25-57 s on a slow link. Stock clients lost 10-35 of 40 leases of 5-15 s.
The downtime ended when the replica opened, but the member refuses connections until it has replayed the log.

A member now adds the time until it first accepts renewals, if that is 1 s or more (`addStartToDowntimes`). Time that other members logged meanwhile does not count.
After 61 s without service, none of 40 leases of 10 s expired, against 14 without the fix. After 29 s, none of 5 s expired (one run each).

Cost: abandoned leases also last longer by the replay, within the same 144 s. Such a start visits every timer once more, which was not measured.
Tests: `TestReplayCountsTowardTheReconnectPeriod` and `TestCrashDuringAnotherMembersReplayLeavesAReconnectPeriod` fail without the fix. `TestReplayBesideAServingMemberAddsNoReconnectPeriod` checks the bound.

## Below feature version 3

A stored renewal has no date there, so only replayed ones had a period. The downtime of the others now counts from the last entry of the member's state.
In a cluster that 0.1.2 had initialized, three members were stopped for 50 s: none of 90 leases expired, against 78 without the fix. In a rolling upgrade from 0.1.2, an abandoned lease of 60 s ended after 62 s (one run each).

Cost: abandoned leases last longer by the downtime there too. `TestRestartOfAllMembersLeavesTimeToRenew` required the early expiry, and now expects 40-45 s there, not 10-15 s.
Test: `TestLeaseWithoutADateOutlastsTheReconnectBackoff`, which fails without the fix.
`TestBackwardDateStepKeepsTheReconnectPeriodOfALeaseWithoutADate` and `TestReplayCountsTowardTheReconnectPeriodOfALeaseWithoutADate` each fail without one part of it.

## An earlier date that was ahead

An independent tester (a model) of that fix logged an entry with a date 600 s ahead, corrected the date, and later stopped the only member for 35 s. Below feature version 3, 7 of 40 and 11 of 37 renewed leases expired.
The log time is the greatest date ever logged, so `measureDowntime` returned 0 until the date passed it.

If both clocks are over 10 s before the log time, it now assumes 144 s, as it does for a renewal with a date. None of 40 leases then expired in two runs, against 8 in one run without the fix.

Cost: while the log time is that far ahead, a restart of all members gives the whole period, whatever the downtime. An abandoned lease of 8 s ended 145 s after the restart. In a rolling restart, one of 30 s ended after 35 s, with and without the fix (one run each).
Tests: `TestFutureLogTimeKeepsTheReconnectPeriodOfALeaseWithoutADate` fails without the fix. `TestRollingRestartWithAFutureLogTimeAddsNoReconnectPeriod` checks the bound.

The period is still too short if the date comes within 10 s of that log time during the downtime (`TestLogTimeThatPassesInTheDowntimeKeepsTheReconnectPeriod` is an expected failure).
The state then equals that of a short downtime, as after a [corrected date](#remaining-losses).

## Remaining losses

After a corrected date, and at a second restart below feature version 4, the member's state shows too little downtime.
A prototype trusted no date: each start assumed 144 s until a serving member refuted it. On simulated time, the tests of both cases then passed.
But a restart without any downtime kept abandoned leases for that period, and 15 other tests failed, such as `TestRestartWithoutDowntimeAddsNoReconnectPeriod`. It was undone.

No fix is possible for a member before 0.3 that starts first: it commits the expiry before any newer code runs.
A newer member that starts in time could only renew the leases in their clients' place. That partial measure was not tried.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- After 50 s without a member, stock clients lost none of 45 leases with staggered starts (wiped at feature version 4, not wiped at 3), and abandoned leases ended within about 7 s of the formula, also in an idle cluster. They lost 32 of 45 beside a member of 0.2, as documented, and 34 of 45 after a backward step of the store's date (one run); after a forward step, a rolling restart kept an abandoned lease of 60 s for over 172 s.
- After 50 s without a member, stock clients lost none of 90 leases with backward steps of 0, 40 and 300 s, but up to 36 with steps of 53-54 s (three runs). A rolling restart added no period, but a rolling upgrade of all members from 0.2 did: an abandoned lease of 60 s outlasted 104 s with a date always 90 s behind, and 150 s after a forward step.
- After 50 s without a member and a backward step of 53 s, none of 90 leases was lost. When all members were killed while one log position was unwritten, 3-5 of 200 leases expired after 24 s down with a correct date, and 8-16 after 30 s with backward steps of 8-300 s.
- After a replay of about 30 s, none of 200 leases expired, against 152 before the fix, and none in six runs with an unwritten position. Rolling replacements with slow replays, also from 0.2, lost none and delayed no expiry beyond 1.8 s; both changed tests are justified.
- Below feature version 3, downtimes of 35-40 s, staggered starts and upgrades from 0.1.2 lost no lease unless an earlier entry had a date that was still ahead, and the changed test is justified and as strict. When the others stopped just after one member had returned from 25-30 s of downtime, 13-15 of 40 leases expired, also at the default feature version, against 11 before the fix and 19 on 0.2.
- With a log time 600 s ahead, none of 40 renewed leases expired after a downtime of 35 s (six runs: stop, kill and wipe), against 7 without the fix. Further restarts did not repeat the period, and a rolling replacement of three members added none. An abandoned lease of 8 s ended 145 s after the restart.
