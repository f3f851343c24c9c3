# 1.48 A deleted entry stays unrepaired if a peer supplies it first

Status: fixed

## Found by

A run of `scripts/test` on two cores.

## How it showed

Once, `TestRunningMembersRepairDeletedEntry` with peer links waited 2 minutes in vain for `verify` to pass. All three members served every write, and none logged the missing entry.

## Cause

A member audited an entry from a peer only if a 404 had arrived between the evidence that the position is occupied and the entry.
It discarded an earlier 404, although two of those make it ask the peer, and a later one. The periodic scan of the bucket then repaired the log after up to 5 minutes.

## Fix

Both other orders now cause the audit too. Auditing every entry from a peer was rejected: a member that cannot reach the store would fill the queue of four audits, which the check for two winners needs.
A deletion that no member sees a 404 for, or whose audit finds that queue full, is still left to the periodic scan.

## Cost

At most one GET a second, on a member that receives entries from its peers.

## Test

`TestDeletedEntryIsReportedIfPeerSuppliesItFirst` in `internal/log` forces both orders, and each fails without the fix. `TestRunningMembersRepairDeletedEntry` requires the repair again.
