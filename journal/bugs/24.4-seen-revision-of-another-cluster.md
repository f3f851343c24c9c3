# 24.4 A read on a stale-read listener waits for another cluster's revision

Status: fixed. Found by an independent model's check of the fix of [16.7](16.7-two-stale-listeners-go-back.md), which caused it.

**Symptom.** After a change to a cluster with lower revisions, every read of a Go client on two stale-read listeners timed out.

**Cause.** `tailrace-seen-revision` had no cluster ID, as in 19.2.

**Fix.** It has one, and the proxy ignores the revision of another cluster. Serializable reads had the same fault ([26.7](26.7-stale-read-waits-for-another-cluster.md)).

**Test.** `TestGoClientNeverGoesBackBetweenStaleReadListeners` in `tests/proxy`.
