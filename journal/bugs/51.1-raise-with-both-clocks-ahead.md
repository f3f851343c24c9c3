# 51.1 An upgrade while both clocks are ahead refuses every UUIDv7 until that date

Status: open. Found by an independent model's check, on real processes. In 0.4 only a manual raise reaches it; since [feature version 4 has ended](../old-versions.md), the first upgraded member does.

**How it showed.** A cluster at version 4 had run 0.1, or been restored by 0.3, while the store's and the hosts' clocks were both 48 h ahead. One member was upgraded, and then the clocks were corrected.
Writes with a UUIDv7 request ID still failed after 11 minutes, in 2 of 2 runs. Left on 0.4, the cluster recovered within that time.

**Cause.** Those releases did not track which request IDs they evicted, so all below `untrackedEnd` are refused. The raise compares that date with both clocks, which agree with it. Version 5 ignores a `TimeCorrection`.

**Not fixed.** Before the correction, the state is that of a cluster with right clocks, so no check can hold the raise back. After it, only apply could lower `untrackedEnd`, which needs feature version 6. That was not built.
The upgrade steps ask for a check of the clocks. After `restore --from`, the refusals ended within about 10 minutes (one run).

**Test.** `TestRequestIDsReturnAfterARaiseWithBothClocksAhead` in `internal/replica/recovery` is expected to fail.
