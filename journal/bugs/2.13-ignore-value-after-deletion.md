# 2.13 A put with ignore_value created an empty key

Status: fixed; the lease from feature version 4

## Found by

The project had recorded it.

## How it showed

A Txn that deleted an unbounded range and then put a key in it with `ignore_value` left an empty value, which no client wrote. A keys-only Range in a write Txn omitted `lease`.

## Cause

Validation copies etcd's, which misses unbounded deletions, and apply checks a put against the state before the transaction. The lease was omitted to keep the stored responses of 0.1.2.

## Fix

The API refuses such a put, also with `ignore_lease`, with the error that a bounded deletion gets. From feature version 4, the Range has the lease.

## Cost

None.

## Test

`TestPutCannotKeepWhatItsTransactionHasDeleted` and `TestKeysOnlyRangeOfWriteHasLeaseFromFeatureVersion4` in `internal/api`. `TestPutOfDeletedKeyWithIgnoreValue` expected the empty key, and now expects the refusal.

## Independent check

An independent tester (a model) of the fix found that a retry after the raise to feature version 4 had the leases that its first response lacked. An outline that is stored from version 4 now has its own kind, which decides that. `TestRetryHasTheLeasesOfItsFirstResponse` in `internal/state` shows it.
