# What one member costs at 16x

## Problem and method

One 8-core member sustained its share of 8x, and should carry 16x: 144,000 writes a second, which every member applies, and
137,000 reads, 4,100 of them ranges, and 229,000 events of its own. This entry covers everything but the sockets and the log protocol.

`BenchmarkMemberShare` (`internal/dev/workload`) runs that part in one process: decompression, decoding, prefetching, apply, Pebble with 10 s
of history, reads whose checksums it verifies, and 35,700 watches on 571 streams. It subtracts the generator's threads. Costs are given
**for each write, with the 0.95 reads and 1.6 events that accompany it**, so 8 cores allow 55.6 µs at 16x, sockets included.

The machines were 8-core AMD EPYC VMs with 32 GiB. The same work took up to 1.6 times as long from one minute to the next, so
small changes were compared by running both variants **at the same time** on one VM, at 8x each with 1 million keys ("paired" below).

## Roofline

Measured on those VMs: SHA-256 of a key takes 0.11 µs, and a lookup in a table of 1.7 GB 0.74 µs more, mostly in TLB misses, or 0.27 µs when 32 overlap.
The floors are estimates from those and from the profiles.

| Work for each write | Floor, µs | Before, 20 million keys |
|---|---|---|
| Decompress and decode 1 KB | 0.8 | 0.9 |
| Apply: three head lookups, a hash and a copy of the value | 2 | 6.9 |
| Compress 1 KB, write it to the page cache, and rewrite garbage | 4.5 | 8.0 |
| Index: a row and its tombstone, each inserted once and merged three times | 5.5 | 17.0 |
| 0.92 point reads, a fifth of them a `pread` | 2.5 | 8.3 |
| 0.03 ranges of 8 values | 1.2 | 8.2 |
| 1.6 events | 2 | 7.2 |
| Garbage collection, scheduler, the benchmark's own reads, other | 1.5 | 7.6 |
| **Total** | **20** | **64** |

The sockets took about 24 µs more in release 0.1.2 (15.5 for each of 1.12 requests, and 6 of writes), and the log 3.6. So 16x needs this part
within about 28 µs, or 1.4 times its floor, and within 21 µs to leave one core idle. The floor assumes Pebble's format. Only
a value log and an index without tombstones would lower it, and that is a new stored format.

The apply goroutine has 6.9 µs for each write at 16x. A disk must take 150-200 MB/s.

## Changes

| Change | Gain by itself |
|---|---|
| **Key lists** (`keylist.go`, `smallrange.go`). Each bucket of the count tree caches a sorted superset of its live keys, 7 bytes each here, and a range within two buckets takes its versions from the head cache | With 1 million keys a range fell from 170 to 70 µs, values included. With 20 million, from 285 to 170 µs a minute after a start, of which 68 were still first loads of lists |
| **Rows are inserted in key order** (`rowsorter.go`), and the collector removes 4,096 at a time instead of 512 | Paired: collector 3.7 to 2.0 µs, flushes 3.5 to 2.6, in all 54.4 to 50.6. The writer's own insertion gains only what the sort costs |
| **Level 0 is compacted after 8 flushes** instead of 4 | Paired, with the density threshold below at 0.8: 49.1 to 45.3 µs, and 76 to 57 MB/s written. It was not measured alone with the default density threshold, whose compactions take much of this gain |
| **Head slots are prefetched**, 32 at a time in batches and in apply; a key prefers one slot of its set | A lookup in a loop: 852 to 614 ns one at a time and 373 in groups. Paired, one at a time: apply 6.0 to 5.5 µs |
| Values of up to 64 bytes are cached when written. A lock's release compares its value, and apply waited for the previous insertion to find it | A replay took 6.9, 6.3 and 5.8 s instead of 8.5, 7.4 and 7.1 |
| Validation reads 256 KiB at a time, and checks the checksums without decompressing | 0.8 to 0.2 µs |
| The scan of a flushed table skips all but the newest row of a key | 0.8 to 0.6 µs, with the prefetch |
| Events are encoded by hand, and a revision's index in a segment is guessed | Streams 4.3 to 3.3 µs at 12x, consecutive runs |
| The dispatcher sorts a batch once and descends the interval tree with all of it; streams reuse the order | Dispatcher 2.3 to 1.9 µs at 12x, consecutive runs. With 20 million keys, none |

The writer adds a created key to its bucket's list, and never removes one. A list is refused if a key was created after the revision at
which it was read, and serves no older view, which may hold a key deleted since. Those two rules are all the coordination that it needs.

A cache of whole ranges was rejected on paper: 5% of writes delete, so a hot range's bucket changes in every commit, and the cold ones would still seek.

## Tried and not kept

| Option | Result |
|---|---|
| Memtables of 128 and 256 MiB | Slower: memtables and the collector rose from 5.0 to 7.8 and 9.4 µs a write, and compactions hardly fell |
| Transparent huge pages for the whole process | A lookup 373 to 262 ns, and a replay's CPU time 8% less, but not its duration. Within the noise of the share benchmark |
| Tombstone-density compactions from 80% of a table's blocks instead of 10% | They were 85 of 91 compactions: the old versions of hot keys make most flushed tables dense. With 20 million keys and 16 flushes, 8.0 to 4.9 µs of compaction and 53.8 to 50.0 in all; paired, 47.1 to 45.6. **Not kept** then, because `hiddenrows.go` relied on them to bound apply. It was taken once the writer could [seek past removed rows](bounded-apply-gaps.md) |
| A density threshold of 50% | Still 43 of 49 compactions |
| Level 0 compacted after 16 flushes | 8.0 against 9.1 µs of compaction, one run each. Scans that no list serves would seek in twice as many tables |
| Prefetching one key at a time, eight ahead | Half of the gain of groups: a prefetch that misses the TLB stalls what follows it |

The wrong guess was that Pebble's level sizes caused the compactions. No setting of them mattered until the density compactions were counted.

## Result

`-share.scale 10 -share.keys 20000000` on one directory, alternately, 25 s after 55 s of warm-up. The value prefetch that has since been removed was still in both.

| | Before | After |
|---|---|---|
| CPU, µs for each write with its reads and events | 59.4, 57.7, 61.5 | 47.5, 52.4, 53.5 |
| Apply of 1,980 writes, p50 in ms | 10.5, 10.7, 11.7 | 8.6, 9.5, 9.3 |
| At 4x in a cgroup of 8 GiB, page cache included, 20 s after 45 s: CPU in µs | 101.8, 95.5, 101.8 | 96.1, 97.4, 104.0 |
| Disk reads there, MB/s | 78, 88, 104 | 104, 98, 125 |

**With the page cache capped there is no gain.** The process leaves 2 GB to it, so nearly every value outside the ring is a disk read: a point read took 20 µs and a range 520,
with the lists still loading. Reads are a third of the CPU time there, and 16x would need about 400 MB/s of them.

**16x with 20 million keys is missed.** This part alone would take 7-7.7 of the 8 cores on these VMs. In the second run, compactions were 8.9 µs, events 6.7,
point reads 6.1, apply 5.8, memtables and the collector 4.8, flushes and blob rewrites 5.3, and ranges 4.2. Nearly all of it waits for memory, and no item
is large enough to close the gap alone. The index is the next step: 14 µs go to inserting and merging a row and a tombstone for each version, which an event log
that holds the values, with only each key's newest version in the index, would not need. That is a new stored format.

These changes were not measured alone on the test bed.

The whole member, and what became of the new format, are in [member-profile.md](member-profile.md).

## Watches that catch up

Each watcher read the history alone, through two slots. Now watchers with the same range and options share pages (`watch/historycache.go`), held by weak pointers like
the other encodings, so they take no part of the memory budget. `BenchmarkCatchUp`, 300,000 events, without sockets:

| | Before | After |
|---|---|---|
| 50 watchers of all events | Not finished in 45 s, set-up included, three times | 4.2, 3.9 and 3.2 s; 995 reads, one for each page |
| 6,000 watchers of 40,000 unchanged keys | 29.7, 27.6 and 31.6 s; 6,000 reads | 0.13, 0.12 and 0.12 s; 4-10 reads |

The first version allowed one read for each range at a time, and took 13.7 s and 3,042 reads. A watcher that lost a page to a garbage collection competed with 49 others
for each turn, fell further behind, and read everything again. Reads of different revisions now run side by side, so it rejoins the others.

One scan reads about 90,000 events a second, half of the time in finding superseded versions in the index. Watchers of different ranges still scan separately.

## Replay

Only the batches that a peer had proposed were prefetched, so a replay decoded and looked up everything on the apply goroutine. A delivery now names
the next 3 MiB of entries, and they are prefetched too. One member with 6 million keys replayed 1.08 million commands in 12,000 entries from a store at 20-80 ms on the same VM, with no other load:

| From the first entry until it serves | Seconds | Times the 1x write rate |
|---|---|---|
| Before | 11.9, 11.1, 11.3 | 10-11 |
| A task for each batch | 12.1, 11.7 | 10 |
| That, with head slots prefetched in groups | 11.4, 10.7 | 11 |
| Two tasks for each delivery | 10.1, 9.2, 9.5, 9.3 | 12-13 |

| A new log of the same size, alternately, while the VM was faster | Seconds | Times the 1x write rate |
|---|---|---|
| Before | 9.7, 7.6, 7.0 | 12-17 |
| Two tasks for each delivery | 8.5, 7.4, 7.1 | 14-17 |
| **That, with small values cached when written** | 6.9, 6.3, 5.8 | **17-21** |

Prefetching alone gained nothing: what the apply goroutine no longer decoded, it had to fetch from another core's cache, and 280 tasks stalled it for 2 s behind the
block cache's locks. The apply goroutine remains the limit. With `--cache-mib 256`, which should have shown the gain on cold heads, all versions took 14-20 s; why was not found.
20 million keys were not measured.

## A wiped member

Before the last change above, the same member restored 4.0 GB in 6.3-7.2 s, and then replayed 4,100 entries in 3.4-4.9 s instead of 5.5-5.9. It served after 11.4-13.0 s instead of 13.0-13.7, or **1.6-1.8 times its download; the target of 1.15 is missed**.
No separate raw download was timed. Under load, a member that replays at 15 times the write rate meets it only if the checkpoint is no older
than 1.1 times the duration of its download. Replaying during the download would remove that condition, but Pebble does not open without its blob files.

