# 26.7 A serializable read through a proxy waits for another cluster's revision

Status: fixed. Found by an independent model's check; 0.4 has it too.

**Symptom.** After the proxies had followed a new cluster with lower revisions, all serializable reads of a Go client timed out.

**Cause.** The client forgets its revision when its balancer sees another cluster, but a proxy's probe names none.

**Fix.** To a proxy, the client also sends the revision's cluster under `tailrace-seen-revision`. If that is not its own, the proxy drops that one value of `tailrace-min-revision`. A revision that the caller has given stays.

**Test.** `TestGoClientNeverGoesBackBetweenStaleReadListeners` in `tests/proxy`.
