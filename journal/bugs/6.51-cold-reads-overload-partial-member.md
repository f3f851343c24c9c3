# 6.51 Cold reads overload a partial member, which then refuses writes

**Fixed with 20 million keys; the run with 50 million has not been repeated.** Reads beyond the budget of ranged GETs should fail alone. But one member with 50 million keys
also refused and timed out writes for about 35 s after its first answer, and writes failed on seven partial members with 20 GB at 1x. No answer was wrong.

## The first cause

A read beyond the budget got `Unavailable`. The load generator repeats that until its deadline, and clientv3 up to 100 times, each time with a barrier and index lookups.
So the refusal multiplied the load. The waiting reads also filled the generator's 50,000 calls in flight, and it then counted unsent writes as failed.
*Inferred:* that explains the seven members, whose 18,000 excess reads a second each stayed in flight for 5 s.

Such a read now gets `too many requests`, like any other overload. clientv3 returns that at once, and Tailrace's Go client repeats it with a growing backoff.
A failure of the store is still `Unavailable`, and so is the budget's refusal of a `RangeStream` or of a read inside a lock call. `TestReadsBeyondFetchBudgetAreRefusedWithoutRetries` covers the change.

One partial member with 500 MB at 0.3x, `--skew 0.5` and a link of 100 Mbit/s, built with a tenth of the budget. Each row is 10 s of one run of `testbed wipe`, at a load average of about 55:

| Refusal | Write p99, ms | Failed writes a second | Read p99, ms | Failed reads a second |
|---|---|---|---|---|
| `Unavailable` | 1,311 | 222 | 4,784 | 7,573 |
| `too many requests` | 137 | 0 | 631 | 7,189 |

## A second cause

A partial store's `loadHead` reads no value from Pebble, because only the caller knows whether its fetch may fail. Nothing cached the value that the caller then found.
Each read of a key that was written since the last flush thus repeated a lookup, on the worker that answers a barrier's reads in turn. That was a fifth of a member's processor time in a profile.
`getVersion` now caches the value. `TestPartialStoreCachesUnflushedValueAfterRead` covers it.

## Result

[Seven wiped members with 20 GB at 1x](../lazy-restore.md#all-members) refuse up to 30% of the reads, and lose no lease. Writes fail only for the first 8-14 s after they serve, while the calls of the outage drain and the head cache is preloaded.

| Suspect | Finding |
|---|---|
| Apply's fetches queue behind cold reads | No. They have a higher priority, and a trace showed no fetch by apply under this load |
| The preload of the head cache | It takes 30-37% of a member's processor time in its first 10 s, on at most half of the processors. Unchanged |
| Admission waits for apply | Not in those 10 s on one machine: at most 17 calls waited at that gate. On the slowest VM, 52,000 did |
| Resuming watches | They took the memory of range reads ([6.52](6.52-resuming-watches-exhaust-response-memory.md)) |

## Further causes

Profiles of seven wiped members on separate machines showed why writes still waited for apply. [Writes after a wipe of all members](../wipe-of-all-members.md) has the figures. There, the last write now fails 4 s after half of the members serve.

| Cause | Fix | Test |
|---|---|---|
| The first member took nearly all clients | None. A limit on connections was [undone](30.1-connection-limit-loses-leases.md); the figure above includes it | |
| A read looked up a remote value in the index before its fetch was refused | It uses the location in the head cache | `TestRemoteValueOfCachedHeadNeedsNoLookup` |
| The apply goroutine looked up each unflushed value that a transaction might read | A value that was written since `Open` is local | `TestValueWrittenSinceOpenIsListedWithoutLookup` |
| The download kept a queue of 30 ms on the link | It yields to the log | `TestWindowYieldsToTheLogOnlyIfChunksShareItsQueue` |
| The preload took half of the processors | It takes an eighth on a partial member that has caught up | None; it changes only speed |
