# 6.30 `export` through a follower of etcd lets its leases expire

Status: partly fixed; an attempt at the rest failed

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

With 4,000 leases of 10 s and 2 ms between etcd's members, every export through a follower failed with `requested lease not found`.
Release 0.2, which lacks the final renewal of [6.8](6.8-export-loses-leases.md), exited with 0.

## Cause

The export renewed all leases on one stream. A follower forwards the renewals of a stream to its leader one at a time, so a pass took longer than the TTL.

## Fix

The renewals during the export, and the final ones, use a stream for every 32 leases, up to 64. No other tool renews leases.

The first fix opened 128 streams at once. clientv3 logs in for each, and the tester found that those hashes made every export with a password fail. The next ones therefore used a stream for every 500 leases, which was too few.
The export now removes the interceptor that logs in, so all streams share one token.

## Cost

Up to 64 streams on each of two connections.

## Test

`TestExportThroughFollowerRenewsLeasesWithinTTL` in `tests/etcd`.

## Independent check

With a TTL of 5 s and a password, the tester's export still failed. Three changes followed:

1. A lease with a TTL below 10 s counts as several when the streams are counted.
2. The export has its own renewal loop. That of clientv3 repeats each unanswered renewal every 500 ms, so a slow follower fell ever further behind.
3. The streams open one at a time before the first grant, so that their logins use no TTL.

These exports succeeded, by the one-way delay between etcd's members, on an overloaded machine:

| Changes | 1 ms | 3 or 5 ms |
|---|---|---|
| None | 1 of 2 | 0 of 6 |
| 1 | 0 of 1 | 1 of 4 |
| 2 | 1 of 1 | 1 of 4 |
| 1 and 2 | 1 of 2 | 2 of 4 |
| All | 2 of 4 | 4 of 4 |

The last two failures, at a load of about 150 on 32 cores, are unexplained. The export takes 8-10 s instead of 6. At 5 ms, some leases had only 1 s left at its end.
With a TTL of 3 s, an export through the leader took 16 s instead of 2, and left 1 s instead of 2.

## Without a login for each stream

That made change 1 unnecessary. These are two alternating runs each of 4,000 leases of 5 s, through a follower and with a password, on real processes:

| One-way delay | Release 0.2 | With the logins | Without them |
|---|---|---|---|
| 5 ms | 3.0-3.1 s; 2 s of the TTL left | 8.6-8.9 s; 1 s left | 2.7-2.8 s; 3-4 s left |
| 15 ms | Fails | Fails | 4.4 s; 2 s left |

A follower that needs longer than the TTL for the renewals of one stream still fails the export: with a TTL of 5 s, by calculation, from a round trip of about 160 ms, or of 80 ms with 4,000 leases.
`TestLeasesSurviveRenewalsThroughSlowFollower` in `internal/ops/migrate` passes at 100 ms, and has 200 ms as an expected failure. That was 30 ms before.
More streams could exceed the limit of a load balancer, commonly 100 on a connection, and block every call.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- 4,000 leases of 10 s export through a follower in 4 s, and through three endpoints with a password in 3 s.
- Three exports of 4,000 leases with 1 ms between etcd's members passed, one through a follower with a password and a TTL of 5 s.
- On real processes, 4,000 leases of 5 s through a follower at 15 ms with a password succeeded in 2 of 3 runs (the failure was on an overloaded machine), but two cases that pass on the parent commit and release 0.2 now fail: if etcd's token expires during the download, 1,024 grants log in at once and time out (3 of 3), and with `--max-concurrent-streams=64` the export hangs (2 of 2). Both changed tests fail without the fix; one replaces its bound of 16 streams with a count of logins against an etcd with authentication off, so it checks neither the number of streams nor their token.
