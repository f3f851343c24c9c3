# 38.3 With a password, streams on the stale-read listener fail in an outage

Status: open; an attempt failed. Found by an independent model's check, by reading, and shown on real processes.

**How it showed.** `Get` worked in an outage of the store, but `GetStream` and a new watch waited until their deadlines.

**Cause.** `clientv3` logs in for each stream, and a login needs the store.

**Failed attempt.** In f8ba996d the proxy kept a digest of each connection's last successful login. If the caller repeated it with that login's token, and no member answered in 1 s, it got the same token back.
That accepted a changed password ([42.4](42.4-stale-listener-accepts-old-password.md)), as any login without the store can.

**Rejected.** Returning any caller's own token would confirm a wrong password. A member cannot check a token alone in an outage, because a refusal needs the store.

**Test.** `TestStaleReadListenerOpensStreamsWithPasswordInAnOutage` in `tests/proxy` is expected to fail.
