# 1.49 Identity checks exceed the GET budget in a partition

Status: open

## Found by

The simulated tests of the log, once they included the check of `cluster.json` ([log-store.md](../log-store.md)).

## How it showed

Seven members in groups of three and four sent about 1,650 GETs a second, against a bound of 1,500 under faults. So did 24 members with one zone cut off.

## Cause

A linked member fetches a foreign entry, and only then checks the identity, because the entry may hold a peer's write. No budget paces these checks.

## Fix

None yet. It needs a cheaper check, in which only the member that acknowledges a write waits.

## Cost

Requests, and a second round trip for each foreign entry. No answer is wrong.

## Test

The GET limit is an expected failure in the cases `3+4`, `3+4-entered`, `2+2+3` and `old-members-3+4` of `TestPeerFaultsKeepBudgetAndLatency`,
and in `zone-cut-off` of `TestTreeFaultsKeepBudgetAndLatency`. Their other limits hold.
