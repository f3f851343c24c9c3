# 6.8 `export` succeeds with lost leases or merged candidates

Status: fixed

## Found by

An independent tester (a model) of upgrades and migration.

## How it showed

It exited with 0 although a leased key had expired during a stall, a lease was granted meanwhile, TTLs were partly used, or two candidates with decimal lease IDs shared a revision.

## Cause

It checked the leases before its long comparison, checked the source only by revision, and recognised candidates by a hexadecimal suffix.

## Fix

It compares the source's leases too, and renews every lease as its last step. All leased keys are written in the order of their creation, and share a revision only if their prefixes are unrelated.

## Cost

One etcd transaction for each leased key under the same prefix. Each carries up to 32 keys or 32 KiB.

## Test

`tests/etcd/current_source_test.go`.

## Independent check

An independent tester (a model) of the fix exported 4,000 leased keys under one prefix at a round trip of 8 ms. That took 43 to 48 s instead of 2 s, so the source's leases expired and the export failed.
A chain of conditional transactions, sent without waiting, still took 43 s, because etcd reordered them. Now up to 32 copies of one transaction run concurrently,
and each writes the first key that is missing. That took 8 s. Test: `TestExportPipelinesLeasedKeysInOrder`.
