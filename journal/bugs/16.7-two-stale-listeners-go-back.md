# 16.7 A Go client on two stale-read listeners reads backward

Status: fixed. Found by an independent model's check of 0.4.

**Cause.** The listener makes a default read a stale one, but the client sends its highest revision only with reads that it knows to be stale. Each proxy tracks only its own.

**Fix.** With several proxies, a default read carries `tailrace-seen-revision`, which only a stale-read listener uses.
Sending `tailrace-min-revision` instead was tried first. A default read through an ordinary listener would then wait without end on a new cluster with lower revisions.

**Test.** `TestGoClientNeverGoesBackBetweenStaleReadListeners` in `tests/proxy`. Case `connectors/two-stale-listeners-go-back`.
