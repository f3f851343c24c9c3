# 5.6 A rotation or clock skew ended watches

Status: fixed

## Found by

The project's last fault run, after which the promise was weakened.

## How it showed

Watches of `clientv3` ended with `invalid auth token`, just after `rotate-keys` and while members' clocks were an hour apart.

## Cause

`clientv3` logs in for each stream, and never repeats a refused watch. A rotation could fall between the login and the creation. Under skew, one member's new token had expired for another.

## Fix

A creation with an unexpired token of another key ends the stream with `Unavailable`, so the client logs in again. That applies only to `clientv3`, which sends `client-api-version`: other clients do not log in for a new stream, and need the refusal.
A fixed token's retries end at its expiry. Tokens are dated by the later of the local clock and the store's, and checked by the earlier. The promise is restored.

## Cost

Skew between a member and the store extends a token's life by that skew.

## Test

`TestRotationBetweenLoginAndWatchCreationEndsNoWatch`, `TestWatchWithInvalidFixedTokenIsRefused` and `TestClockSkewBetweenMembersExpiresNoToken` in `internal/api`. Skew was not tried on real processes.

## Independent check

An independent tester (a model) of the fix found that each rotation stalled watches through the proxy for over 2 s: the proxy took the new `Unavailable` for a member's failure, and resumed 20 times with the old token.
It now passes that error on at once (`TestReplacedTokenKeyEndsWatchStreamAtOnce` in `internal/proxy`).
