# 4.9 One client filled the quota and blocked all puts

Status: partly fixed; no fix is possible for the rest

## Found by

The project had recorded it.

## How it showed

Leases, request IDs that are not UUIDv7, or anonymous overwrites of many keys and sizes raised NOSPACE.

## Cause

Leases and IDs had no share of the quota. The limit on churn could not tell anonymous clients apart.

## Fix

From feature version 4, leases may take four times the free space, and permanent IDs half of the quota. The connection and the host of an anonymous put, which the log already has, are sources of churn.

Behind a proxy, the number of the caller's connection replaces the proxy's port (`Annotations.ProxiedCaller`).

An anonymous client that keeps opening connections still stops the others of its host or proxy. Its next put, with a new connection, key and size, equals the first put of another client, so no rule can admit only one of them. Below version 4, apply is frozen. The shares of leases and IDs belong to the cluster, not to a client.

## Cost

Two more hashes for each anonymous put above half of the quota, and up to 4 more bytes in the log for an anonymous Put or Txn through a proxy. The speed was not measured.

## Test

`TestLeasesAndRequestIDsLeaveRoomInTheQuota` and `TestAnonymousChurnOfManyKeysAndSizesLeavesRoomInTheQuota` in `internal/state`. The latter's case of one host is an expected failure. `TestChurnOfAProxiedCallerLeavesRoomForTheOthers` in `internal/api`.

## Independent check

An independent tester (a model) of the fix found a regression: old history took the free space that leases need, and nothing compacted it, so all grants failed. The refusal now requests a compaction. `TestRefusedGrantCompactsOldHistory` shows it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The three original cases pass. Churn through a proxy left equal hashes after kills and wipes; fairness between its callers was not measured.
