# Check of the changed tests

A model that wrote none of the changes read them at `f53d780d`, and **ran nothing**, so "can fail" is by reading. It covered each changed test, checker and planted bug since `c3ed1c40`,
and the earlier ones that [the release's journal](release-0.4.md) listed. Most of the 290 test files that changed before `c3ed1c40` were not read.

Every test below can still fail. In one-bucket clusters, no check of a lost write or a wrong answer became weaker.

## Looser, with a gap

| Test | How | What can now pass |
|---|---|---|
| Simulation, mirrored seeds: `observeSurvivor` | A register that names an emptied bucket turns off the seed's checks. Nothing confirms the race that its comment describes, or bounds the count. | A member that chooses an emptied survivor. The model has that bug, but the simulation cannot report it. |
| The same: `observeContradiction` | After a deletion of entries, any member's `has two winners` turns off the later checks, durability included (1.42; 2 of 400 seeds), and any gap may cause a restore | Another cause of that stop |
| The same: lease scenarios, and the GET budget | The store's latency is halved, because 2 of 2,000 seeds failed (see 1.91). A log store may get twice the GETs. | Late expiries on slow log stores |
| Planted bug `mirror-skips-register` | It also takes the head's error for a vacancy, which resembles `mirror-probes-only-tail` | Its detection no longer shows that a skipped register alone is caught |
| Peer and tree faults at feature version 4 | The GET rate of eight faults, and the p99 of those with a limit, are expected failures (1.60), which 0.3 passed. Seven share one marker. | Any GET rate, and any p99 below 3 s: nothing enforces the documented 18% and 80%. Version 5 keeps all limits. |
| Simulation, all seeds: `ErrFarBehind` | It is accepted as a reason to restore, without a check of the backlog | Needless restores |
| `TestGrantsArePacedOnlyDuringABacklogOfRenewals` | It sets `proposedCount`, and sends one grant instead of 20 | Real renewals that do not raise that counter |
| `TestFaultsOnRealStores` | `check-store` runs after the load | Interference between it and a busy cluster |

## Looser, within a bound

| Test | How |
|---|---|
| `TestRefusedWritesAreRepeatedWithinABudget` | The backlog may drain in 10 s instead of 5 s, while the bytes allowed halve (`53f7c1c0`) |
| Simulation: recovery from an overload | Unlinked groups have 20 s instead of 5 s, as the guarantees say |
| Simulation: a TTL that is too low | Renewals from before a member has finished its replay are exempt. The check of a TTL that is too high is unchanged. No planted bug reports one that is too low. |
| `TestTruncationOvertakesMove` | Its own four holds do not count toward the command's 2 minutes. Each wait in them has a timeout. |
| `TestOneProberSpendsTheBudgetAndOthersKeepSamples` | The warm-up is 6 s instead of 3 s. GETs of `cluster.json` no longer count toward the budget, and have their own bound of 2.5 for each claim. The prober is still named before the measurement. |
| `TestThrottlingSeldomExpiresTailCheck` | A mean below 8 over 32 seeds replaces a count below 9 in one, so one seed may have 25 |
| `TestEventsAreBoundedAndChangeNoResult` | Only its coverage: 8 gaps in all, instead of one in each of 8 seeds |
| `TestRequestTakesEffectAtMostOnce` | Eviction may take three more windows instead of 1 s. `checkAging` keeps the exact bound. |
| `TestDamagedLocalDiskCostsNoAnswer` | Half a manifest needs no restore, but still every write. A new case requires the restore. |
| Planted bug `download-takes-hole-as-local` | One more message counts: the same failure to serve, after the final wipe |
| The contract's `MissingBucket` | Each back end is reopened after `CreateBucket`, so one that remembers the missing bucket passes |
| The log's overload tests | They use a copy of admission's rules and constants, so they miss a change of the real ones |
| Two tests of a keep-alive through an outage, in `tests/leases` | They were expected failures (3.12). They now require the closed channel, and that the lease survives. |

## As strict, or stricter

| Test | Change |
|---|---|
| `TestIsolatedMemberEndsWatchThatRequiresLeader` | The plain stream has its own connection, and a stock watch is checked too |
| `TestDistantFollowerJoinsCoreThatHasLostTheStore` | It finds the follower instead of assuming it, and requires on 64 seeds that no read is left waiting |
| Lease eviction, in `TestMemberExpiresALeaseAtItsTTLUnlessItHasSentTheClientAway` | It evicts until the lease's connection goes, and asserts the same |
| Rebalancing, in `client/rebalance_test.go` | The warm-up has 16 streams for each member, so that all are probed |
| `TestStopDoesNotWaitForUnavailableValue` | It compares several values, and stops only after a repeated GET |
| `tests/faults/maintenance.go` | Before any response it hashes at revision 1, because 0 means each member's newest. The compaction's revision is as before. |
| Simulation: the overload's trigger | It follows the seed, so all four occur. The capped seeds' later draws differ. |
| Planted bugs `follower-takes-parent-report-as-barrier` and `mirror-probes-only-tail` | They follow changed code |
| The fixtures' test, and the generator of recorded logs | They change only for feature version 5, where a stored response is required |
| `TestParseLocation`, `TestLoadRefusesInvalidObject` | `TestDirectoryBucketIsRefusedAsStore` has the removed case; the unknown version is 3 |
| The other harnesses, the contract suite and `model/check.sh` | Only new options, cases and parameters |
