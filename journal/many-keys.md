# 50 million keys on a 16 GiB member

A benchmark of release 0.3 with 100 million keys showed what fails first as the data grows.

| Problem | Evidence | Change |
|---|---|---|
| The head cache held 25.3 million keys on any machine | 31-37% of Zipf writes missed it, and a prefetch took 10-12 µs instead of 0.8 | Heads take up to five sixths of the values' memory when the live keys need it. The default cache is at most half of the budget and 7 GiB, instead of 4 GiB |
| Blob files were never merged | 908 files at 20 GB. Each flush adds one for as long as one of its values lives | Compactions copy values at a reference depth of 256, but only while there are over 1,024 files with a mean size below 8 MiB |
| A merge of count buckets rebuilt the whole tree in `Commit` | An estimated 100 ms at 100 million keys, against invariant I9 | Each `Commit` examines at most 256 buckets. Boundaries are local to a member, so no result changes |

**None of these changes has run with 50 million keys.** Tests check the sizing arithmetic for budgets of 12 and 16 GiB, and each mechanism on a small store.
The cost of a blob merge under load is unmeasured. The next two checkpoints upload its output.

Options that were rejected without a measurement:

- Growing the heads by occupancy: reads of absent keys occupy slots too, and would displace the values.
- One growth threshold for all shards: one entry would rehash the whole cache on the apply path.
- A constant reference depth: it would copy all values periodically in a database whose files are large already.

## A capped page cache

With 20 GB in a cgroup of 8 GiB, 4x once had a p99 of 880-970 ms, 35 s after a cold restart and on a shared disk.
One repetition at a quarter of the size, before the changes above, gave the member 6 cores of a shared machine:

```sh
sudo go run ./internal/dev/testbed --member-cores 14-19 --preload-cores 12-19 --probe-cores 13 --store-cores 10-13 --log-only-cores 10-13 --generator-cores 6-9 \
    --data-size 5GB --heap-warm-up-scale 0 --memory-limit 2GiB --scales 4,4,1 --profile 5s --output-dir results \
    --member-flags '--memory-mib 2048 --cache-mib 1024 --log-retention 30s' --init-flags '--history-retention 30s --recovery-window 0'
```

| Load | Write p99, ms | Read p99, ms | Resident, GB | Disk reads a second | MB/s read |
|---|---|---|---|---|---|
| 4x | 139 | 186 | 1.7 | 11,970 | 198 |
| 4x | 154 | 137 | 1.8 | 11,201 | 182 |
| 1x | 100 | 87 | 1.9 | 2,847 | 107 |

The 900 ms did not repeat, but 4x was not sustained. The process leaves at most 0.25-0.45 GB of page cache, and there is a disk read for every third client read.
A checkpoint was being uploaded during both windows at 4x. *Inferred:* the earlier run's shared disk could not deliver that many reads. Nothing was changed for this.
Next, repeat it with `--disk-iops 3000`, and try leaving the garbage collector's headroom to the page cache.
