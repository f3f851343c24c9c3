# 6.29 `export` fails with a few hundred leased keys in separate directories

Status: fixed

## Found by

An independent tester (a model) of recovery and the operator's tools. The fix of [6.8](6.8-export-loses-leases.md) caused it, so no release had it.

## How it showed

With 300 leased keys such as `/services/N/address`, etcd refused every export with `too many operations in txn request`.

## Cause

The bisection over groups of keys could put 100 puts in one branch and a nested transaction in the other. etcd subtracts the longer branch from the limit of both.

## Fix

Each group is a nested transaction of its own, so every branch above it has one operation. `revert` also nests transactions, but with one operation in each branch.

## Cost

None.

## Test

`TestExportOfUnrelatedLeasedKeysFitsDefaultTxnLimit` in `tests/etcd`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original script passes.
