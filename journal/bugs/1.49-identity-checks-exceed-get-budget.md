# 1.49 Identity checks exceed the GET budget in a partition

Status: fixed from feature version 5. No member serves below feature version 5 any more ([decision](../old-versions.md#ending-version-4)).

## Found by

The simulated tests of the log, once they included the check of `cluster.json` ([log-store.md](../log-store.md)).

## How it showed

Seven members in groups of three and four sent about 1,650 GETs a second, against a bound of 1,500 under faults. So did 24 members with one zone cut off.

## Cause

A linked member fetches a foreign entry, and only then checks the identity, because the entry may hold a peer's write. No budget paces these checks.

## Fix

Only the member that acknowledges a write waits for a check ([identity-check-sharing.md](../identity-check-sharing.md)). A cluster at feature version 4 keeps the old cost.

## Cost

A read or a watch can briefly see a write into a deleted prefix.

## Test

The GET limit in the cases `3+4`, `3+4-entered` and `2+2+3` of `TestPeerFaultsKeepBudgetAndLatency`, and in `zone-cut-off` of `TestTreeFaultsKeepBudgetAndLatency`.
