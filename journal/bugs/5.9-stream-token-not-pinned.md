# 5.9 A stream that opened on a lagging member lost its token

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

On a stream that opened before its member knew the user, a watch that was created after `--auth-token-ttl` got `invalid auth token`.

## Cause

The stream's identity was pinned once, from the local state at its start.

## Fix

The first check that passes pins it.

## Cost

None.

## Test

`TestStreamOnLaggingMemberOutlastsItsToken` in `internal/api`.

## Independent check

An independent tester (a model) of the API still lost the token of a stream whose first request followed the TTL. Until it is pinned, a token of the cluster is now also verified as of the time at which its stream opened.
An outside JWT is not, because it can be older than its user. `TestFirstRequestOfStreamOnLaggingMemberMayFollowTokenExpiry` shows it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- None of the 10 streams of the original case lost its token.
