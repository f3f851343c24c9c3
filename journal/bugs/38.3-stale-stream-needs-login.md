# 38.3 With a password, streams on the stale-read listener fail in an outage

Status: fixed. Found by an independent model's check, by reading, and shown on real processes.

**How it showed.** `Get` worked in an outage of the store, but `GetStream` and a new watch waited until their deadlines.

**Cause.** `clientv3` logs in for each stream, and a login needs the store.

**Fix.** On that listener, the proxy keeps a digest of each connection's last successful login. If the caller repeats it with that login's token, and no member answers in 1 s, it gets the same token back.
That grants nothing: members still check the token at each call. A refusal of the token or of the login removes the record, so that a slow login after a rotation runs to its end.

**Rejected.** Returning any caller's own token would confirm a wrong password. A member cannot check a token alone in an outage, because a refusal needs the store.

**Cost.** Such a stream opens after 1 s. Like the reads there, the answer to that login can be stale. A new connection still cannot log in.

**Test.** `TestStaleReadListenerOpensStreamsWithPasswordInAnOutage` in `tests/proxy`.
