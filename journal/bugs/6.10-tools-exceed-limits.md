# 6.10 `revert` and `export` exceed limits on requests

Status: fixed

## Found by

Independent testers (models) of recovery and of the dependencies.

## How it showed

`revert` never finished with `--max-txn-ops 32` or one value near the request limit. Neither command could write a value above 2 MiB.

## Cause

Transactions had fixed sizes, and clientv3 sends at most 2 MiB by default.

## Fix

The tools lift the client's limit. `revert` finds the cluster's limits with read-only transactions before its preview, so its statement on atomicity holds.
A large value gets a minimal transaction. If that is still too large, the key is reported and the others are reverted; a plain put would overwrite a concurrent change.

## Cost

At least one more read for each revert.

## Test

`tests/undo/revert_fault_test.go`.
