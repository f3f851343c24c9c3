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

At least two more reads for each preview, and one log entry without a write for each revert.

## Test

`tests/undo/revert_fault_test.go`.

## Independent check

An independent tester (a model) of the fix found that a preview appended a log entry, and failed if the store refused writes: members propose every nested transaction.
A preview now probes with a flat one. The size limit does not apply to that, so it reads the limit from the settings, if the user may. Test: `TestRevertPreviewProposesNothing`.
