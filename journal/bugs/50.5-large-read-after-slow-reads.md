# 50.5 After slow reads, a large read misses its deadline if its member pauses

Status: open; no fix was tried. It is a remainder of [7.44](7.44-suspended-hedge-misses-deadline.md). Found by an independent model's check, on real processes.

**How it showed.** After slow range reads through a proxy, a read of 12 MB whose member paused missed its 1 s in 6 of 6 runs. A new proxy met it in 3 of 3.

**Cause.** The progress of a response only releases a copy that exists. A copy starts after 1.5 times the median latency of earlier reads, which can be too late for this call's deadline.

**Risk of a fix.** An earlier copy adds load when reads are slow, and earlier changes of this timing caused [7.38](7.38-hedged-large-read-times-out.md) and 7.44.

**Test.** `TestLargeResponseArrivesByDeadlineDespitePausedMemberAfterSlowReads` in `client` is expected to fail.
