# One client filled the quota and blocked all puts

Status: partly fixed

## Found by

The project had recorded it.

## How it showed

Leases, request IDs that are not UUIDv7, or anonymous overwrites of many keys and sizes raised NOSPACE.

## Cause

Leases and IDs had no share of the quota. The limit on churn could not tell anonymous clients apart.

## Fix

From feature version 4, leases may take four times the free space, and permanent IDs half of the quota. The connection and the host of an anonymous put, which the log already has, are sources of churn.

Anonymous clients still share a limit with a churning client behind the same proxy, or on the same host if it keeps opening connections: the log has nothing that separates them. The shares of leases and IDs belong to the cluster, not to a client.

## Cost

Two more hashes for each anonymous put above half of the quota. The speed was not measured.

## Test

`TestLeasesAndRequestIDsLeaveRoomInTheQuota` and `TestAnonymousChurnOfManyKeysAndSizesLeavesRoomInTheQuota` in `internal/state`. The latter's case of one host is an expected failure.

## Independent check

An independent tester (a model) of the fix found a regression: old history took the free space that leases need, and nothing compacted it, so all grants failed. The refusal now requests a compaction. `TestRefusedGrantCompactsOldHistory` shows it.
