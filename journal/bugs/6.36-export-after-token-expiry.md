# 6.36 An export with a password failed once its token had expired

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

With 2,000 leases, and a download that outlasted etcd's token, `export` logged in over 1,000 times at once and failed with `request timed out`. Release 0.2 succeeded.

## Cause

A regression of the fix of [6.30](6.30-export-through-follower.md), which removed the login for each stream. The first calls after the download were then 1,024 concurrent grants, and `clientv3` logs in for each call that is refused.
A JWT that expires among any tool's concurrent calls has the same effect. A keep-alive stream also reopened with its expired token.

## Fix

Every tool merges the concurrent logins of a connection. A stream that ends for its token refreshes that first. The original case then succeeded with 2 logins.
The tester then failed an export with a JWT that expired during the final renewals. Those are now repeated with a new token.

## Cost

None.

## Test

`TestLeasesAreGrantedAndRenewedAcrossTokenExpiries` in `internal/ops/migrate`. Without the fix it counts 501 logins, and no renewal for 60 s.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On real processes, the export after an expired token now succeeds with 2 logins. It still fails with `invalid auth token` if a JWT expires during the final renewals (5 of 6 runs with TTLs of 2-5 s; release 0.2, 0 of 3).
- On real processes, the original export succeeds with 2 logins, and 4 of 4 exports with JWTs of 2-5 s succeed. The test fails without the last two commits of the renewals.
