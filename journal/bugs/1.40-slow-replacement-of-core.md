# 1.40 Writes take up to 1.9 s when the whole core loses the store

Status: fixed, at the third attempt

## Found by

`TestTreeFaultsKeepBudgetAndLatency` on other seeds than its own. It is the remainder of 1.32.

## How it showed

With 24 members, the slowest write took 1.6-1.9 s on 3 of 32 seeds. The limit is 1.5 s. No write failed. One more seed ended with a core of eight.

## Cause

The old core keeps opening positions, so over 30 are vacant when the first follower joins. That member claims them from its retry budget: 16 at once, and then one every 86 ms.
Its first commit also gives the old core the grace period for overload, so the vacancies close and no more followers join.
On seed 10, the notices of the old core's failing claims moreover postponed the takeover of one position by 0.9 s. Seed 22, with few slow writes, was not explained.

The follower that had joined also left again within 100 ms, because the old core's members counted as able during that grace period, and had lower IDs.

## Fix

- A member that can claim stays in the core while most of it cannot. At most four such members stay, and the grace period is unchanged.
- A group in which no member reaches the store opens no position beyond an overdue one. The vacant positions then fit into about one burst of the retry budget.

Without [roots](../roots.md), the slowest write of a seed had a median of 939 ms and a maximum of 1,697 on 60 seeds. With both changes it has 905 and 1,067 on 96. They were not measured separately.

## Failed attempts

In one attempt, the notices of members that cannot claim no longer postponed a takeover. The same three seeds failed, with 1.6-2.3 s, because the retry budget then set the pace. It was undone.

A second attempt changed both. The slowest write, on 48 seeds:

| Change | Median | Maximum | Seeds above 1.5 s |
|---|---|---|---|
| None | 1.05 s | 1.88 s | 3 |
| The members that can claim share the whole retry budget | 1.00 s | 2.12 s | 1 |
| A commit does not renew a grace period that has ended | 1.23 s | 1.60 s | 2 |
| Both | 1.22 s | 1.38 s | 0 |

Both together passed the test's 96 seeds, but failed `TestOverloadedCoreKeepsItsMembersWhileEntriesCommit`: after one gap between commits, an overloaded core lost its protection.
They also slowed the usual replacement, and were undone.

## Cost

Writes that arrive during a stall of the store are claimed only after the position that blocks the log, which is one more PUT's latency.
With fewer than four able members, the old core can still keep its places for 10 s.

## Test

`TestCoreWithoutStoreIsReplacedInTimeOnEverySeed` in `internal/log` requires the limit on 96 seeds. `TestMemberThatCanClaimDoesNotYieldToCoreThatCannot` and `TestGroupWithoutStoreStopsOpeningPositions` each cover one change.
