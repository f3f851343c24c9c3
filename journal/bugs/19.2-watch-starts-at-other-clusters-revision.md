# 19.2 A new watch through the proxy starts at another cluster's revision

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** The proxy followed a cluster with the same name and lower revisions, as in a failback from a restore. A watch that was requested during the downtime delivered 0 of 20 puts, without an error.

**Cause.** A watch without a revision starts after the highest one that the proxy has seen. The pending request kept that revision without its cluster ID.

**Fix.** It keeps both, and drops the revision if the stream's responses come from another cluster. That covers progress and cancel responses too.

**Test.** `TestNewWatchIgnoresTheRevisionOfAnotherCluster` in `internal/proxy`.
