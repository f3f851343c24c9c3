# 6.30 `export` through a follower of etcd lets its leases expire

Status: fixed

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

With 4,000 leases of 10 s and 2 ms between etcd's members, every export through a follower failed with `requested lease not found`.
Release 0.2, which lacks the final renewal of [6.8](6.8-export-loses-leases.md), exited with 0.

## Cause

The export renewed all leases on one stream. A follower forwards the renewals of a stream to its leader one at a time, so a pass took longer than the TTL.

## Fix

The renewals during the export, and the final ones, use a stream for every 500 leases, up to 64. The same export now takes 4 s. No other tool renews leases.

The first fix opened 128 streams at once. clientv3 logs in for each, and the tester found that those hashes made every export with a password fail. The final streams now open one at a time.

## Cost

With a password, one login for each stream.

## Test

`TestExportThroughFollowerRenewsLeasesWithinTTL` in `tests/etcd`.
