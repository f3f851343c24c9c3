# 5.17 `auth enable` ended new watches with `user name is empty`

Status: fixed, unless the stream opens over 3 s after its member has applied `auth enable`

## Found by

An independent tester (a model) of the fix of [5.15](5.15-pause-expires-watch-token.md).

## How it showed

One of three members paused for under a second while authentication was enabled. Up to 9 of 24 new watches of clients with a right password ended for good. Release 0.2 does that too.

## Cause

The login for the stream had returned "not enabled", so the stream had no token. `clientv3` never repeats a refused watch.

## Fix

For 3 s after it has applied `auth enable`, a member ends a stream of `clientv3` without a token with `Unavailable`, so that the client logs in again. That covers the proxy's callers too.
The stream of a client without credentials looks the same, and the login may have gone to another member, so nothing but time separates the two.

A first attempt had no limit in time. A watch without credentials then never got etcd's refusal, so it was undone.

## Cost

In those 3 s, a watch of `clientv3` without credentials is repeated about ten times a second before it is refused. A raw stream on that client's connection gets `Unavailable`.
`TestTokenWorksOnEveryMemberAndAfterWipe` used such a stream. It now watches through `clientv3`, and also requires the text of the refusal.

## Test

`TestAuthEnableBetweenLoginAndWatchCreationEndsNoWatch` in `internal/api`. `TestAuthEnableLongBeforeWatchCreationEndsNoWatch` has the expected failure.
