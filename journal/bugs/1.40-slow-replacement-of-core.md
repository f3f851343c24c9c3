# 1.40 Writes take up to 1.9 s when the whole core loses the store

Status: no longer shows, for an unknown reason; two attempts at a fix failed and were undone

## Found by

`TestTreeFaultsKeepBudgetAndLatency` on other seeds than its own. It is the remainder of 1.32.

## How it showed

With 24 members, the slowest write took 1.6-1.9 s on 3 of 32 seeds. The limit is 1.5 s. No write failed. One more seed ended with a core of eight.

## Cause

The old core keeps opening positions, so over 30 are vacant when the first follower joins. That member claims them from its retry budget: 16 at once, and then one every 86 ms.
Its first commit also gives the old core the grace period for overload, so the vacancies close and no more followers join.
On seed 10, the notices of the old core's failing claims moreover postponed the takeover of one position by 0.9 s. Seed 22, with few slow writes, was not explained.

## Fix

None. In one attempt, the notices of members that cannot claim no longer postponed a takeover. The same three seeds failed, with 1.6-2.3 s, because the retry budget then set the pace. It was undone.
A fix must change the budget or the grace period, which both protect an overloaded store.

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

None.

## Test

`TestCoreWithoutStoreIsReplacedInTimeOnEverySeed` in `internal/log` requires the limit on 96 seeds.
