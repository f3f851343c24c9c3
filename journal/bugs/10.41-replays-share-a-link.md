# 10.41 Replays that share a link may never end

Status: fixed. An independent check (a model) found it.

Fifteen members shared a link to the store of five times the log's rate. Seven were killed and restarted after 10 s, and none of them was ready 80-90 s later. The other eight served correctly, and two restarted members were ready in 25 s.
Five members behind one such link in the store's region did not return after a drop of its bandwidth either.

**Cause.** Each member that is behind downloads every entry itself. It drops its parent's updates once it is 1,024 positions behind or its buffer is full. N such members need more than N times the log's rate.

**Fix.** Slow replays [share one download](../shared-replays.md): the one that is furthest behind continues, and the others take its entries over the peer links.
That fix made slow replays on separate links take turns too. They now [download again](../shared-replays.md#links-that-are-not-shared) once their pause has given the continuing one nothing.

**Tests.** `replayturn_test.go` in `internal/log`. Case `remaining/replays-share-link`: all 8 restarted members serve after 9 s.
