# 5.17 `auth enable` ended new watches with `user name is empty`

Status: open; an attempt failed

## Found by

An independent tester (a model) of the fix of [5.15](5.15-pause-expires-watch-token.md).

## How it showed

One of three members paused for under a second while authentication was enabled. Up to 9 of 24 new watches of clients with a right password ended for good. Release 0.2 does that too.

## Cause

The login for the stream had returned "not enabled", so the stream had no token. `clientv3` never repeats a refused watch.

## Fix

None. An attempt counted an absent token as an expired one, and passed the original case. But a watch without credentials then got `Unavailable` instead of etcd's refusal, which failed `TestTokenWorksOnEveryMemberAndAfterWipe`.
The two streams are the same to the member, so the change was undone.

## Cost

None.

## Test

`TestAuthEnableBetweenLoginAndWatchCreationEndsNoWatch` in `internal/api` is expected to fail.
