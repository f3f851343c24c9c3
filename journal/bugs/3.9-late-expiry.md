# 3.9 Abandoned leases expired late or never

Status: partly fixed; open for frequent restarts (two failed attempts) and for about a million keys (one failed attempt). The seeds below pass since the reconnect period [uses no date](../lease-failover.md), which also replaced the bounds and tests of restarts that this entry names

## Found by

Independent testers (models) of coordination, the state machine and the clients.

## How it showed

Abandoned leases outlasted their bound after a rolling restart, during repeated restarts, with 1,000 keys each, beside costly transactions, and after a late hedge of their grant.

## Cause

- A new member lost the time from a renewal to the next tick, and since the last tick.
- Each start gave every lease 10 s, however long it was overdue.
- Leases that exceeded an expiry's allowance waited for the next round trip.
- Apply renewed a lease at each repeat of its grant.

## Fix

- A tick follows a renewal within 5 s, and a stopping member logs a last one.
- The grace period of a start counts from the lease's end at the latest, like all others.
- The remaining leases go into up to 64 commands, which are spread over entries.
- From feature version 4, apply answers a repeated grant with a TTL of 0. The member then renews the lease only if the call is still open.
- A new member ticks each second while a lease that it found would end in its first 10 s. A lease of up to 10 s had no ticks, so it lasted while no member ran for its whole TTL. On simulated time, with a restart every 2 s, a lease of 10 s now expires after 22-24 s.
- From feature version 4, the first lease of an expiry gets a tombstone if its keys exceed the allowance that an expiry has under debt. It had to win an entry without debt against costly transactions. Eight leases of 2,000 keys and one of a single key now expire within 0.8 s of their TTL (three runs), against 10.8-20.9 s. With more than 32 unfinished deletions it waits as before, which bounds the tombstones.
- Crashes within each tick interval prevented expiry: with one every 20 s, a lease of 300 s still existed after 900 s. A member that finds more than an interval unlogged now doubles its interval from 1 s, and the lease expires after 620 s. This needs the date of the renewal, so feature version 3.

Frequent restarts still exceed the bound. Crashes can double a TTL, and graceful restarts add seconds: the lease clock loses the time to the first tick, and the latency of each. Expiry is also limited by the work allowed for each log entry, so enough attached keys still delay it. On an overloaded machine, 1,000 leases of 15 s with 1,000 keys each took 22.4 s and 27.8 s against a bound of 25 s, and 45 s before the commands were spread. With one of three members restarted every 3 s, a lease of 15 s now expires, but after 31 s.

## Failed attempts

A developer (a model) tried two changes for frequent restarts:

- Earlier ticks moved the expiry only from 28.3 s to 27.6 s, and broke a test.
- Without the grace period at a start it came after 18.1 s, but that shortens leases.

Another tried 512 commands instead of 64 for the remainder of an expiry. On three member processes and an overloaded machine, 1,000 leases of 15 s with 1,000 keys each
ended after 24.1 s, against 22.1 s, and the slowest put took 1.1 s, against 0.7 s (one run each). The allowance of an entry is an apply rule, and no change to it was tried.

On `80fbe41`, seeds 86000317, 86003577, 86005061, 86006619, 86015232, 86018587 and 86019404 expired a lease late, of 20,000 from 86000000. They were not traced.
On `1e0494c`, one of 20,000 did, so the later fixes of early expiries (3.10, 3.19) have probably made late ones more frequent.

For release 0.5, the interval of a new member's ticks grew by a quarter each time instead of doubling. With a crash every 15 s, a lease of 300 s then expired after 540 s instead of 585 s, on simulated time, against a bound of 465 s.
It was undone, because each further tick loosens the fallback of `LeaseTimeToLive`. `TestCrashLoopAddsOnlyTheReconnectPeriod` is the expected failure.

## Cost

At most one more command every 5 s while leases above 50 s are renewed. A start adds up to 10 ticks, until the short leases are renewed. At feature version 2, each tick scans all leases: 29-42 ms for 400,000 on an overloaded machine, and 63-150 ms with 20,000 renewed ones to rewrite. These ticks also used up the grace period of clients in a reconnect backoff, which the fix of bug 3.19 prevents from feature version 3. A stop takes up to 0.5 s longer. A repeated grant takes a second round trip.

## Test

`TestCrashesWithinTheTickIntervalDoNotPreventExpiry`, `TestRollingRestartDelaysExpiryByLessThanAGracePeriod`, `TestRepeatedRestartsDoNotPreventExpiry` and `TestLeasesWithManyKeysExpireTogether` in `internal/replica/lease`, and `TestRepeatedGrantRenewsItsLeaseOnlyForAWaitingClient` in `internal/api`. `TestDebtDoesNotDeferTheFirstLeaseOfAnExpiry` in `internal/state`. `TestRepeatedRestartsDoNotPreventExpiryOfShortLeases` requires an expiry within 24 s, and its bound of 22 s is an expected failure.

## Seed 83006580

In this seed of the simulation, a lease expires 0.27 s after the simulation's bound of 7.1 s. Two members have restarted, and give it a reconnect period.
The third has no peer links, and several of its writes take 0.8 s. Those count as interruptions, which the manual's bound allows for and the simulation's does not.

An attempt excluded overdue leases from such an interruption directly after the write, not at the next poll. The seed still failed, so it was undone. `TestSeedsOfKnownBugs` has the seed as an expected failure.

It also has seed 84001787, which exceeds the simulation's bound with and without the last fixes of bug 3.19. Members there date a lease by an entry that committed seconds after its timestamp,
while the bound counts from the commit. Both seeds pass on the final code without a fix of their causes, so they keep the marker.

## Seed 84002058

As in seed 83006580, two restarted members give the lease a reconnect period, here of 144 s because the log's date is 5 minutes ahead. The third has no peer links, and two gaps of about 3 s between its polls count as interruptions.

An attempt counted no interruption while that member applied entries. The seed and the existing lease tests passed, but a lease expired early when a member's own calls stalled
(`TestStalledStoreCallsInterruptTimersWhileEntriesCommit`). The attempt was undone, and `TestSeedsOfKnownBugs` has the seed as an expected failure.

## Seeds 85002647 and 85006335

In both, a renewal commits 8-11 s after the timestamp of its entry, and all members restart. Members count the downtime from the timestamp, and the simulation's bound from the commit, as in seed 84001787.
The reconnect period is therefore longer by that delay. The bound is unchanged, and `TestSeedsOfKnownBugs` has both as expected failures.

| Seed | Cause | Failed attempt |
|---|---|---|
| 85002647 | The renewal is written during one member's start of 15 s, beyond a position that this member then fills. The fixes of bug 3.19 for such a position and for a long replay give it a period, and the seed passes without them. | Leaving the replay out of that renewal's downtime passed the seed. But after a replay of 24 s, a lease expired early (`TestReplayCountsTowardTheReconnectPeriodOfARenewalBeyondAnUnwrittenPosition`). |
| 85006335 | The renewal commits 8 s late, and 23 s before the restart. A lease record holds no commit time. The seed also fails without those two fixes. | Counting the downtime from the last entry at the earliest passed the seed. But seven lease tests failed, six with early expiries, among them `TestCrashLoopLeavesTimeToReconnect`. |

Both attempts were undone, because an early expiry is worse than a late one. Neither case was run on member processes.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The five original cases passed once (one accepts 31 s against its stated 25 s), and 84 expiries of leases with up to 2,500 keys, beside costly transactions, kills and wipes, came within 1.3 s of the TTL with complete watch events and equal hashes. In crash loops, 11-26 of 360 leases of stock clients in their reconnect backoff now expire during the loop, against none before; the totals after it are close.
- Of the 24 cases of group 3, 23 passed, and that of bug 3.7 still fails. In a graceful rolling restart, abandoned leases of 5-60 s expired within 0.4 s of the previous code's times; the crash loop with a lease of 300 s was not run.
- The commits that record seeds 84002058, 85002647 and 85006335 change no product code and no bound. Read only.
