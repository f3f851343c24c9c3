# 7.27 A write with an old token did not fail over

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

A Go client had used one member for longer than `--auth-token-ttl`. When that member failed, its writes ended with `request timed out` beside a healthy member.

## Cause

Use extends a token only on the member that sees it, so the next member refused the retry. After an attempt that may have applied, the client hides a token error
from `clientv3`, which would repeat the write under a new request ID. So nothing logged in again.

## Fix

The client logs in itself, as it does for Lock, and repeats the write under the same request ID. That attempt avoids the member that failed, not the one that refused the token.

## Cost

One login and one of `MaxAttempts` for each such write. The refusal of a hedged copy causes no login, so such a write leaves a paused member after `AttemptTimeout`, not after the hedge delay.

## Test

`TestWriteFailsOverWithTokenThatOnlyItsMemberAccepts` and `TestWriteAppliesOnceAcrossLogin` in `tests/proxy`, on real processes.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With tokens of 2 s, member faults and a slow store, none of 3,307 puts of the Go client failed or applied twice, directly or through two proxies, also beside members of 0.2.
