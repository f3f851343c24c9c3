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

One etcd transaction for each leased key under the same prefix. Each carries up to 32 keys or 32 KiB. A leased key with a value above 256 bytes is written twice, after one more scan of the backup.

## Test

`tests/etcd/current_source_test.go`.

## Independent check

An independent tester (a model) of the fix exported 4,000 leased keys under one prefix at a round trip of 8 ms. That took 43 to 48 s instead of 2 s, so the source's leases expired and the export failed.
A chain of conditional transactions, sent without waiting, still took 43 s, because etcd reordered them. Now up to 32 copies of one transaction run concurrently,
and each writes the first key that is missing. That took 8 s. Test: `TestExportPipelinesLeasedKeysInOrder`.

A second check found that 4,000 values of 20 kB still took 51 s and failed, because each needed its own round trip. Values of 1 kB were sent 32 times.
Keys with values above 256 bytes are now created empty, in order, and get their values in concurrent batches. The same export took 8 s.
With 50,000 values of 1 kB on loopback, it took 15 s and sent 139 MB instead of 1.7 GB; release 0.2 took 2 s and sent 52 MB. Test: `TestExportPipelinesLargeLeasedKeysAndSendsValuesOnce`.
