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

One etcd transaction for each leased key under the same prefix, in sequence. Not measured.

## Test

`tests/etcd/current_source_test.go`.
