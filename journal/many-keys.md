# 50 million keys on a 16 GiB member

A benchmark of release 0.3 with 100 million keys showed what fails first as the data grows.

| Problem | Evidence | Change |
|---|---|---|
| The head cache held 25.3 million keys on any machine | 31-37% of Zipf writes missed it, and a prefetch took 10-12 µs instead of 0.8 | Heads take up to five sixths of the values' memory when the live keys need it. The default cache is at most half of the budget and 7 GiB, instead of 4 GiB |
| Blob files were never merged | 908 files at 20 GB. Each flush adds one for as long as one of its values lives | Compactions copy values at a reference depth of 256, but only while there are over 1,024 files with a mean size below 8 MiB |
| A merge of count buckets rebuilt the whole tree in `Commit` | An estimated 100 ms at 100 million keys, against invariant I9 | Each `Commit` examines at most 256 buckets. Boundaries are local to a member, so no result changes |

Each is verified at its production limits, in one run on a shared machine:

```sh
go test ./internal/state/mvcc -run '^$' -bench 'ManyKeys|SmallFlushes' -benchtime 1x -mvcc.keys 50000000
```

| Change | Result |
|---|---|
| Head cache, with the default of a 16 GiB member | It lacks 0.06% of 50 million keys. The preload takes 14 s on 6 processors |
| Blob merges | 5,000 small flushes leave at most 1,518 files. The slowest `Commit` took 16 ms |
| Bucket merges, after a deletion of 10 million of those keys | 766 calls of `Commit`, of at most 2.7 ms |

The cost of a blob merge under load is unmeasured. The next two checkpoints upload its output.

Options that were rejected without a measurement:

- Growing the heads by occupancy: reads of absent keys occupy slots too, and would displace the values.
- One growth threshold for all shards: one entry would rehash the whole cache on the apply path.
- A constant reference depth: it would copy all values periodically in a database whose files are large already.

## 50 million keys on the test bed

Two checkpoints of 50 GB and a member's copy do not fit in the machine's memory, so the values have **300 bytes: 15 GB**, in a checkpoint of 11-12 GB. The member has 8 cores and `--memory-mib 16384`.

```sh
sudo go run ./internal/dev/testbed --data-size 15GB --value-size 300 --scales 1,4 --init-flags '--recovery-window 0' --member-flags '--memory-mib 16384 --log-retention 30s'
```

| Load | Write p99, ms | Read p99, ms | Cores | Resident, GB |
|---|---|---|---|---|
| 1x, after the preload | 84 | 61 | 2.1 | 9.7 |
| 4x, after a restore | 95 | 76 | 3.1 | 11.5 |

All files were on tmpfs. *Extrapolated:* 50 GB change neither the index nor the head cache, but most values are then read from the disk, as in the next section.

### A wipe

The index has 1.8 GB. The member served after 10.6 s at 750 MB/s and after 24.3 s at 125 MB/s, behind 1.1 and 1.3 million writes. *Extrapolated:* with 50 GB, all data is local after about 5 minutes at 125 MB/s.

**Under its share of 1x, it was then overloaded for about 35 s**: a p99 of 4.5 s, and 28,000 refusals and timeouts, writes included. It refused 213,000 fetches, used 5 cores, and admission waited for apply.
It completed only 2,600 ranged GETs a second. *Inferred, without a profile:* the deferred preload, the cold lookups and the ranged GETs competed for the processors.

## A capped page cache

With 20 GB in a cgroup of 8 GiB, 4x once had a p99 of 880-970 ms, 35 s after a cold restart and on a shared disk. The repetition at full size used `--memory-limit 8GiB` and the step `restart-capped`, on a shared machine and disk:

| Load | Seconds after the cold restart | Write p99, ms | Read p99, ms | Resident, GB | Disk reads a second | MB/s read |
|---|---|---|---|---|---|---|
| 1x, beside a checkpoint | About 7-30 | 91 | 69 | 5.5 | 3,700 | 459 |
| 4x | About 35-65 | 158 | 160 | 6.7 | 11,400 | 109 |

The 900 ms did not repeat, and there was no error, but **4x was not sustained**. The generator's p99 fell from a worst second of 245 ms to about 100 ms. A run at a quarter of the size had given 137-186 ms.
The process leaves under 2 GB of page cache, and there is a disk read for every third client read. *Inferred:* the first run's disk could not deliver that many reads. Nothing was changed for this.
