# Storage layout

Every member applies every write on one thread, so the cost of a write in `internal/state/mvcc` caps the
cluster. The first trial (values inline, values separated, or a key index apart from a value table)
applied 59,000-88,000 writes/s at 65-85 µs of CPU each. The goal was well over 100,000 with 20 GB
live, memory bounded by caches, sublinear counts at old revisions, and a reopen in about a second.

## Layout

| Table | Pebble key | Value |
|---|---|---|
| Index | escaped key, inverted revision and subrevision, create revision, version, lease, value size | the value; from 64 bytes on, in a blob file |
| Event log | last revision and subrevision of a 16 KiB chunk | for each event: key, new header, previous header |
| Buckets | one row | the count tree at some revision |
| Metadata, state | the caller's key; one row | the caller's records; format version and `Stats` |

A put is one row and about 1/200 of a chunk. Its later removal is one `SingleDelete`.

- **The header is in the row's key.** Keys-only reads, counts and the writer's lookup touch no value,
  and compactions move only a blob handle.
- **Values are rewritten only to reclaim space**: the blob reference depth is unlimited, and a rewrite
  starts at 25% garbage. Checkpoints can therefore share most blob files. The price is locality: a
  scan with values reads a different file for nearly every key.
- **A batch spills to Pebble before it commits.** Rows are versioned, so rows above the committed
  revision are invisible, and `Open` removes them through the event log. The writer needs no indexed
  batch or merging iterator to see its own writes, and a million-key deletion buffers 4 MiB of rows.
- **One Pebble snapshot per commit** is shared by all views. A hot read opens no iterator.

Considered and not built:

| Option | Why not |
|---|---|
| Values in a revision-ordered table | Two rows and two deletions per write, two lookups per cold read, and its tombstones span the whole table. |
| Our own value log files | Least CPU, but it needs its own garbage collection, checkpoint and crash protocol. |
| A head row per key, with a chain of previous revisions | An old read of a hot key walks thousands of links. |
| All keys in an in-memory tree, as in etcd | Memory and reopen time grow with the data. |

## Counting

A copy-on-write treap holds buckets of 256-512 keys, cut by a scan when they fill, so key order does
not matter. A count sums whole buckets and scans two partial ones. For an old revision, the tree is
derived by replaying the event log from the nearest known tree, and kept in an LRU cache of 32. The
first page pays for the events since its revision; the others cost as much as at the current
revision. Versioned count rows in Pebble would avoid the replay, but cost a row per creation and
deletion and a seek per changed bucket on every page.

The tree is saved whole every 262,144 events and `Open` replays the rest. Saving first ran inside
`Commit`; it moved to the collector because it walks every bucket (not measured separately).

## Measurements

`go test ./internal/state/mvcc -run '^$' -bench Overwrite -benchtime 18x -v -mvcc.keys 4000000 -mvcc.history 2000000`
with `GOMAXPROCS=8`: Zipf 0.99, lognormal values of 1 KB on average, 2:1 compressible, batches of
1,000, four prefetching goroutines, compaction running. CPU includes prefetching, the generator and
all background work. The machine was a 32-core AMD EPYC VM **shared with other jobs** (load average
7-95) and each row is **one run**, so wall-clock figures are noisy and differences under 10% mean nothing.

Five variants, run at the same time: 2 million keys, 1 million revisions of history, 3 million overwrites.

| Variant | CPU µs/write | Disk B/write | Writes/s | Peak MB |
|---|---|---|---|---|
| Chosen layout | 22.9 | 883 | 77,700 | 1,183 |
| Values inline | 34.4 | 2,142 | 94,100 | 5,547 |
| Head cache as a Go map with string keys, unbuffered files, 2-3 compactions | 27.1 | 936 | 70,700 | 1,449 |
| Without the 256 KiB file buffer | 23.5 | 869 | 78,800 | 1,242 |
| `L0CompactionThreshold` 16 and `LBaseMaxBytes` 4 GiB | 21.9 | 833 | 82,100 | 1,133 |

The inline variant loaded more slowly and overwrote after the others had finished, so its rate is not
comparable; its peak memory was not investigated. The file buffer was a wrong guess: `write` was 8%
of the profile, but larger calls gained nothing measurable. The larger L0 was left out because it
adds sublevels to every cold read, and reads outnumber writes.

Longer runs:

| Keys, history, overwrites | Code | Writes/s | CPU µs | Disk B/write | Batch p99, max (ms) | Disk, logical (GB) | Peak MB | Reopen |
|---|---|---|---|---|---|---|---|---|
| 4 M, 2 M, 8 M | first version | 114,700 | 44.6 | 1,174 | 18, 31 | 6.6, 6.3 | 2,299 | 126 ms |
| 4 M, 2 M, 25 M | rewrite age 60 s | 147,200 | 30.3 | 1,271 | 15, 2,087 | 7.7, 6.2 | 2,139 | 179 ms |
| 4 M, 2 M, 18 M | final (age 10 s) | 141,300 | 30.0 | 1,232 | 16, 35 | 6.6, 6.2 | 1,830 | 203 ms |
| 20 M, 5 M, 20 M | first version | 86,400 | 51.9 | 1,173 | 33, 113 | 24.6, 25.7 | 3,827 | 3.2 s |

- The 3.2 s reopen used 0.19 s of CPU; the rest was waiting, probably for `fsync` on the shared disk.
  The single 2 s batch was not diagnosed. The 20 GB run has not been repeated with the final code.
- Disk use levels off at 6.2-6.6 GB after 7 million overwrites. That is about the uncompressed logical
  size: compression halves it, and dead values that await compaction or a rewrite double it again. The
  20 GB run had only begun to level off.
- Pebble runs one blob rewrite at a time, at the lowest priority. A test that flushed continuously
  did not reach 30 rewrites in nine minutes, so compaction concurrency is now 3-4. Nothing slows
  the writer if rewrites alone fall behind.
- The first profile was dominated by memory latency: memtable skiplist searches 15%, head cache map
  lookups 11%, table compactions 18%, flushes 8%. The head cache became a pointer-free
  set-associative table. The skiplist remains, and is about half of the apply thread.

Reads (`-bench 'Read|DeleteAll|OpenDeterministic'`, 1 million keys, load average about 78; the first
two rows with 500,000 keys, after a shorter run with 1 million gave 7.9 and 66 µs):

| Operation | Time |
|---|---|
| Hot point read, with its view | 1.1 µs |
| Uniform point read, caches cold | 38 µs |
| Count over a large range | 0.22 ms |
| Paging through all keys at an old revision, 500 a page, keys only | 1.3 s |
| Resuming a watch on one key; on ten keys | 8 µs; 109 µs |
| Deleting all keys in one revision | 6.4 s |
| Deterministic open and close | 0.6 ms |

The digest of a whole store took 107 s for 6 million versions, and `HashKV` made the same scan: this is the lost locality.

## Cache misses at 20 million keys

On 8-core VMs at the reference load, `loadHead` took 1.05 cores, about 250 µs a miss: 56% seeking
through the memtables and every level, 27% fetching the value, and across both 19% in `calloc` for the
block cache, where value blocks displaced the index.

**The floor.** With Zipf 0.99 the hottest 400,000 keys get 75% of the reads and the hottest 2 million
get 85%, so no cache within 8 GB cuts the misses to a third. The miss itself had to become cheaper. It
needs one `pread` of about 2 KB, a checksum and a decompression, about 10 µs here. A dependent
random memory access costs 400-590 ns on this machine, so every structure that a lookup walks counts.

| Change | Effect |
|---|---|
| A head holds its value's blob handle, and `blobReader` reads that block itself | A miss is one system call, without an iterator or the block cache |
| Heads are preloaded at `Open`, and get their handles from a scan of each flushed table | Index lookups remain for new keys, set overflow and unflushed values. The preload takes about 45 s of one core, in the background; the scans 1 µs per write |
| 64-byte slots in 16-way sets; the caches grew from 2 to 4 GiB | 25 million heads instead of 7. The heap limit fell from 5.5 to 5 GiB, because the limit already prevents doubling |
| Values in a ring per shard instead of Go maps | No pointers to scan, no allocation per write; a hit now copies the value |
| The first 128 keys of a range use the same caches | See the ranges row below |
| Events are allocated once per commit | 739 to 528 B allocated per write in `BenchmarkApply` |

The first five depend on each other and **were measured only together**.
`go test ./internal/state/mvcc -run '^$' -bench Mix -benchtime 50x -mvcc.keys 20000000 -mvcc.history 2000000`
with `GOMAXPROCS=8 GOGC=400 GOMEMLIMIT=5GiB`, on copies of one directory, profiled after the first 2 million
pairs. CPU µs per pair of one read and one write; the old code ran once (40 iterations), beside the second new run:

| | Before | After, two runs |
|---|---|---|
| `loadHead` | 50.2 | 7.8, 8.1 |
| of which index lookups | 45.0 | 1.8, 1.8 |
| Ranges | 12.0 | 8.2, 8.6 |
| Compactions | 14.1 | 12.0, 11.9 |
| Whole process | 103.8 | 52.5, 54.4 |

The rest is spread over memtable insertion (6 µs), flushes, and the seek of a range into every level (140 µs each).

Costs: a value above 600 KB no longer fits a shard's ring and is read from its file each time. An event no
longer carries a cached previous value, so `prev_kv` costs a read. Each blob file that is read keeps a
descriptor, and since rewrites never merge files, their number grows with the age of the oldest live values.

Tried without a gain (one run each):

| Option | Result |
|---|---|
| `L0CompactionThreshold` 4 | 54.0 µs against 52.5 |
| `LBaseMaxBytes` 4 GiB | 51.7 against 52.5 |
| No tombstone density compactions | 52.0 against 54.4; kept, because they clean up after large deletions |
| Huge pages for the caches, in a microbenchmark | Random access 255-308 ns against 400-590, but the first touch costs 15 µs per 4 KiB against 2.6, with stalls of 10 ms |
| Request IDs | Profiled only: they add about 2.5 µs to a write, in five parts of which none dominates (97,000-103,000 writes/s) |

Reusing iterators and tuning `malloc` were not tried: point reads no longer open iterators or fill the block cache.

`HashKV` adds up row hashes, so ranges of buckets run in parallel, on half of the processors, and it stops
with its context. It took 44 s for 20 million keys on four goroutines, beside the preload: 2.2 µs a version instead of 17.

**Overwrites and disk use.** `BenchmarkOverwrite`, 20 million keys, 2 million revisions of history, 32 million
writes, one run: 127,000 writes/s, 43 µs of CPU and 1,402 B written each, batch p99 13 ms and maximum 139 ms,
peak 6.6 GB resident, reopen 0.64 s. Disk use rose from 13 GB and stayed at 20.5-21.0 GB from 14 million
writes on, with a garbage target of 25%.

## Disk faults

Injecting faults found that Pebble 2.1.7 panics, mostly on its own goroutines, when a blob file fails
to sync or close, is missing, has a damaged footer, or has a damaged block while it is rewritten,
and when a directory fails to sync. It calls `Fatalf` on a failed manifest write. Letting `Fatalf`
return was tried first and left its version state half updated, which its invariant checks caught.
`engineFS` now intercepts all of these and fails the store.

Pebble retries a failed flush forever, so its write stall would never end on a full disk. Its stall
thresholds are disabled, and `applyRows` waits for the backlog instead, until the store fails.

A target of 10% was tried on the same directory. At 120,000 writes/s disk use kept rising slowly, to 21.5 GB: the single
rewrite is the limit at that rate. At 27,000 writes/s it fell to 17.5 GB in 111 s and was still falling, but rewrites ran
without pause, writing 140 MB/s, and the process used over two cores. The steady cost was not measured. CPU is scarcer
than disk, so the target stays at 25%. Plan for as much disk as the uncompressed keys, values and history, plus the files
that a checkpoint in progress retains.

## Three times the reference load with 20 million keys

One member on 8 pinned cores of a shared 32-core VM took all 27,000 writes a second and a member's share of the reads, while it uploaded a
checkpoint. It ran with `--put-budget 80`, which gave 44 commits a second of about 610 commands, and `--history-retention 30s`. Each run
began with a restart from the same directory. A temporary timer measured `applyEntries` in windows of 10 s.

```sh
tailrace bench --data-size 20GB --clients 570 --watches 35700 --event-rate 43000 --read-rate 21000 --write-rate 27000 \
    --memory-limit 8GB --check-hashes=false --warm-up 45s --duration 26s
```

Storage took about 1.4 cores: apply 0.32, prefetches 0.31, flushes and compactions 0.24, point reads 0.22, ranges 0.21 (330 µs each) and
the checkpoint 0.12. Most of apply's samples were on memory accesses. Beside it, a garbage collection ran every 4.7 s, because the caches leave 1.7 GB of the heap limit.

| Three alternating runs, on disk | `3067f19` | `8803421` |
|---|---|---|
| Apply, µs a command | 10.9, 11.5, 11.1 | 6.3, 7.5, 6.9 |
| Apply p50, ms, over six windows | 5.4-6.4 | 3.2-3.9 |
| Apply p99 | 17.5-20.8 | 9.3-13.2 |
| Index lookups, CPU s in 20 s | 3.8, 2.7, 2.6 | 0.6, 0.7, 0.7 |
| Disk writes, p99 of 100 ms intervals, MB/s (mean 20-27) | 143, 191, 210 | 71, 60, 74 |
| Disk reads, the same (mean 45-49) | 445, 280, 291 | 155, 168, 152 |
| Seconds between garbage collections† | 4.7, 4.8, 4.7 | 7.9, 8.2, 7.8 |
| Cores† | 5.8, 6.0, 5.9 | 4.1, 4.8, 4.9 |
| Clients' write p99, ms† | 186, 180, 172 | 162, 209, 174 |

† includes changes outside storage. The old code was still preloading heads. The generator used 72-87% of its cores and stalled for 120-210 ms
at its own collections, so **these runs show no effect on the clients' p99**.

`BenchmarkOverwrite` (`-benchtime 2x -mvcc.keys 500000`, 8 cores, `GOGC=800 GOMEMLIMIT=5GiB`, memory-backed files, alternating) rose from
124,000, 118,000 and 121,000 writes/s to 194,000, 188,000 and 200,000, at 20.5-21.5 µs of CPU instead of 25.5-27.2.
With 20 million keys, loading and 4 million overwrites did not finish within a timeout of 230 s, so the highest rate at that size is unmeasured.

### Each change

These figures are from one run each, with memory-backed files, unless marked.

| Change | Effect by itself |
|---|---|
| `Commit` publishes before the memtable insertion, which runs on another goroutine (`insertion.go`) | Apply 11.1-11.9 to 8.2-8.5 µs a command; its p99 stayed at 17 ms |
| Creating a key again adds no bucket weight. Locks had caused splits, and a split inserts and scans inside `Commit` | Measured with the next two: apply 7.2 µs, p99 12 ms |
| `ReadBuffer` and `RangeInto` | `BenchmarkRangeOfOneKey`, three runs: 1,416 to 88 B allocated, 1.9-2.8 to 1.1-1.6 µs |
| `ScanAndCount` saves the second iterator of a limited range | The count had been 11% of a range. Ranges fell from 4.6 to 3.7 s in 20 s, but the alternating runs had 4.7-4.9 against 4.4-5.2: **not established** |
| A head may use the next three sets. By a Poisson estimate, 3% of the keys had found their set full | Index lookups 2.5 to 0.8 s in 20 s. Probing all four sets on each miss slowed the preload, so a set records its longest probe |
| Heads are preloaded on half of the processors | Apply p99 in the second 10 s after a restart 67 to 20 ms, but a run before the previous row had 13. Replay of 2 million writes, three runs: 17.6-19.1 to 17.0-17.9 s |
| `writePacer` holds flushes and compactions to twice their average rate | On disk, two runs: write peaks 177 and 164 to 75 and 83 MB/s |

The first pacer relied on its average alone. After a step to 200,000 writes/s it stalled the writer for 626-793 ms and held the rate to 156,000,
against 193,000-236,000 without it. It is now bypassed from 30% of the backlog at which writes wait.

### Not kept

| Option | Result |
|---|---|
| Huge pages for the head cache and the value ring | Apply 8.2-8.5 to 7.5-7.8 µs, and no change in total CPU. It needs one allocation for all shards, which now grow separately |
| Huge pages for Pebble's memory too (`glibc.malloc.hugetlb=1`) | Memtable insertion 3.7 to 3.1 s in 20 s, and no change in total CPU |
| Prefetching every batch of a delivery | Replay 17.5-19.8 s against 17.3-18.5, three runs |
| A value ring of 0.4 instead of 1.2 GB, under the same heap limit | A collection every 11.3 s instead of 7.2, at no more CPU. But the files were in memory, and on the cluster's VMs a miss is often a disk read |

Not built: a cache of the keys in each small range, which would save the seek into every level, and reading a range's values during its barrier.
