# 5.1 A token still wrote after its key was replaced

Status: ended in 0.4, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: fixed from feature version 4; partly fixed below it; an attempt at the rest failed

## Found by

An independent tester (a model) of access control.

## How it showed

After `rotate-keys`, or after authentication was disabled and enabled, an old token made puts and granted the root role through a member that had been paused briefly.

## Cause

Only the proposer checked the signature, against its own state. Apply saw a user and a password revision, and neither changes with the key. Changes to the settings had no identity at all.

## Fix

The identity carries a digest of the key that verified it (`auth.Conditions`), and every permission check compares it: at apply, on reads and on open streams. Apply also authorizes settings.
Below feature version 4 a command cannot hold the digest, so such a write passes a read barrier first. Keep-alive streams do not, because they authorize their requests one at a time.

Raising every user's password revision at a rotation was rejected: it would void the password tags, and all clients would need a hash at once.

## Cost

From feature version 4, a command with a token has up to 6 more bytes. Below it, a write with a token needs one more round trip to the store. Neither was timed.

## Test

`TestLaggingMemberRefusesRevokedCredentials` (changes × credentials × calls, at versions 3 and 4) and `TestApplyAuthorizesSettings` in `internal/api`. `TestCommandsOfFeatureVersion3KeepTheirFormat` guards the older format.

## Independent check

An independent tester (a model) of the fix found that at feature version 3, writes that a paused member had queued commit after the rotation. The barrier precedes the proposal, and version 3 cannot carry the key to apply.
`TestRotationRefusesQueuedWrite` passes at version 4 and is expected to fail at 3, as is `TestLaggingMemberRefusesRenewalAtFeatureVersion3`.

## Second fix

Below feature version 4, `rotate-keys` now answers only when log time is 62 s past the rotation. A write waits at most 30 s in its member and 30 s in its batch, so none that was checked with the old key commits after the answer.
The member proposes an empty command each second meanwhile. `TestRotationOutlastsQueuedWritesBelowFeatureVersion4` tests it.

## The rest

Apply cannot refuse these commands below version 4: their bytes equal those of a caller with a new token. Members of release 0.2 keep no bound at all.

Three attempts were built, run on a real member at version 3, and undone:

| Attempt | Result |
|---|---|
| `auth disable` waits as `rotate-keys` does | `etcdctl auth disable` fails with `context deadline exceeded`. The writes that follow it without the wait were authorized, and began before it. |
| A barrier before each renewal, because a member that lags cannot tell whether it has missed a rotation | With a store of 20-80 ms, all 300 leases of 5 s on one stream expired. Without it, none did. |
| A barrier before a renewal only if the last such barrier is 20 s old | With a store of 1.2-2.1 s, those renewals took 3.6-3.9 s instead of 1.8-2.0 s. A lease of 5 s has 3.3 s left when `clientv3` renews it, and an early expiry is worse than a renewal with a revoked token. |

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both original cases pass. At feature version 3, none of 300 writes at three paused members committed after `rotate-keys` had answered (2 runs); the command also completes through a proxy.
- Read only. The argument holds for apply below version 4. One attempt is left: run the periodic barrier in the background, and delay only a renewal that finds none recent, as after a pause.
