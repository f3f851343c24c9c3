# History for many lagging watchers

## Problem and limit

After a wipe or restart of all members, watches were minutes late ([6.53](bugs/6.53-watches-resume-slowly-after-restart-of-all.md)).
Profiles on VMs put a history read at about 200 µs of CPU time. Most of that opened and positioned an iterator on the index, and two thirds were the dry run of a partial member.

A member's share of 1x is 36,000 watches, which resume up to 10 s back. The necessary work is one scan of 90,000 log entries, a search for each watch, and the missed values: a fraction of a second.
Admission creates at least 1,250 watches a second for each core, to protect writes. So **the limit is 3.6 s** on 8 cores, and 12 s for a member that takes half of all clients, unless the rate rises on idle processors.

## Options

| Option | Verdict |
|---|---|
| Fill the window from history | Not built. It needs every value, and holds only 5-7 s |
| One sweep that matches all lagging watchers, as in etcd | Not built. clientv3 creates a stream's 62 watches one at a time, so each would wait for another sweep, and a watcher far behind needs a sweep of its own |
| **Blocks of the event log, sorted by key** | Chosen. A block lists the keys that up to 16,384 revisions have changed, without values. Every reader searches the same blocks, and seeks only those keys |

The blocks replace an index that could only show that a range had no event, was off on a partial member, and made readers wait for its build.

- A block only selects keys. The events still come from the store's rows, so deferred deletions, large revisions and compaction take the same code as before. A range that overlaps an unfinished deletion does without the block.
- A block is built once reads without it have cost as much, which is about 128 reads. One reader builds while the others go on without it.
- The blocks take at most 16 MiB, or 1/32 of the cache, and are held weakly. The oldest are evicted first, so a watcher that is far behind displaces nothing.
- A read of a partial store returns its result if no value was remote. Otherwise the stream releases its slot and its memory, waits for the values, and reads again.

## Measurements

**Seven VMs, 20 GB, 1x, a wipe of all;** one run each, on different VMs, and with other changes to the restore. Before, four members had not caught up after 135 s.
After, all watches had caught up 19 s after the kill, which is 5 s after half of the members served.

**One member** with 8 million keys of 100 bytes on tmpfs shared four cores with the store and the generator. It had 60,000 watches, 9,000 writes and 24,000 events a second, and was killed and restarted.
The time is from the kill until the median client had all its watches again. Each is one run.

| Variant | Time, s | History reads |
|---|---|---|
| Before | 12.3 | 42,000 |
| Blocks only for ranges, and paid for by index steps | 16.5 | 37,000 |
| Also for single keys, paid for by seeks, and no slot for a watcher without events | 5.5 | 1,800 |

The first variant rested on a wrong guess: that the steps through a prefix were the cost. Few reads earned a block, because the first seek dominates.
Its slots were also held for 2.5 ms by reads of 60 µs. *Inferred:* on saturated processors, a woken reader holds its slot while it waits for the scheduler.

With a real backlog of 35 s after a wipe, that setup does not separate the versions: 14.3 and 8.1 s before, 5.1 s after, and 13.4 s after a plain restart. The creation of watches limits those runs.
Searches in the window were then 40% of the streams' CPU time, so they now compare abbreviated keys; that change was not timed by itself.
`BenchmarkResume` and `BenchmarkCatchUp` are within 12% of their earlier times, in one run each. Their small stores make a seek cheap.

Six deliberate bugs in the blocks' bounds, deletions and duplicates were each caught by the property tests of `mvcc`.

## Limits

- Beyond the blocks, each range is read by itself as before. By arithmetic, 16 MiB cover about 100 s of 1x with keys of 20 bytes, and 45 s with 60. Stock clients without progress notifications can resume further back.
- Reads with events still pass two slots on 8 cores. While a stream waits for one, or for a value, its other watchers wait too.
