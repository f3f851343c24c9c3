# 24.4 A read on a stale-read listener waits for another cluster's revision

Status: fixed. Found by an independent model's check of the fix of [16.7](16.7-two-stale-listeners-go-back.md), which caused it.

**Symptom.** After a change to a cluster with lower revisions, every read of a Go client on two stale-read listeners timed out.

**Cause.** `tailrace-seen-revision` had no cluster ID, as in 19.2.

**Fix.** It has one, and the proxy ignores the revision of another cluster. An explicitly serializable read through a proxy still sends `tailrace-min-revision` without one, as in 0.4; that is an untested lead.

**Test.** `TestGoClientNeverGoesBackBetweenStaleReadListeners` in `tests/proxy`.
