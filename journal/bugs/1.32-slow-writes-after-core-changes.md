# 1.32 Writes take seconds, and an idle core changes, in groups with followers

Status: fixed

## Found by

`TestTreeFaultsKeepBudgetAndLatency` on other seeds than its own.

## How it showed

| Fault | Failed seeds | Symptom |
|---|---|---|
| 70% of store requests fail | 13 of 32 | A write took up to 3.8 s |
| The core loses the store | 4 of 24 | A write took up to 2.4 s |
| Two zones are cut apart | 6 of 128 | The core had 8 to 10 members 3 s after the load |

## Cause

- A member that missed a batch at a change of parent fetched the entry with exponential backoff. It asked a peer only if the store answered none of its requests.
- A follower waited over a second before it resubmitted a batch that the core had held, even if that core had left.
- When a load ends, a prober's last responses are its slowest. Its mean round trip stayed high, so it counted as a straggler, and several followers joined to replace it.

## Fix

A member asks a peer after two unsuccessful GETs of the next entry. A change of parent resubmits batches that should have committed by then. An idle group has no stragglers.

The first and third faults now pass on all those seeds. In the second, replacing the whole core still takes 1.6-1.9 s on 3 of 32 seeds, above the test's limit of 1.5 s and far below a call's timeout. That is 1.40.

## Cost

Some entries and batches are sent twice during these faults.

## Test

`TestPeerSuppliesEntryWhoseGetsFailWhileOthersSucceed`, `TestOldBatchIsSubmittedAgainAfterChangeOfParent` and `TestIdleMemberIsNoStraggler` in `internal/log`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Twelve member processes failed no put, and took at most 1.1 s, while 70% of the store requests failed or the core lost the store, and the idle core kept its seven members. The earlier build did as well; the cut between zones was not run.
