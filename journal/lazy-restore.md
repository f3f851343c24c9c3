# Serving while a checkpoint downloads

Release 0.3 downloads a whole checkpoint before it serves: 119 s for 20 GB at 125 MB/s, and 33-38 s at 750 MB/s.
After a wipe of all members that is a total outage. The index is only 5-6% of a checkpoint; the rest is values in blob files.

## Options

Prototypes, with 20 GB under the writes of 1x:

| Option | Serves after, at 125 MB/s | Result |
|---|---|---|
| Whole download | 119 s | Kept for small checkpoints, those without unit tables, and a member whose own state is usable |
| Index first, then 2 MiB chunks on demand | 15 s | 3,000 misses a second ask for 6 GB/s. It answered 4% of the reads, and grew to 12.8 GB |
| **Index first, then ranged GETs of blocks** | 12-17 s | Chosen. A cold read costs one store latency |
| A lazy index too | Not built | A minute's replay touches about as many keys as the index has blocks |

## Design

- **Verification.** Pebble's CRC does not prove which file a block is from. Each blob file has a *unit table*, with a 32-bit checksum for each 4 KiB and a copy of the file's index. Only verified bytes are written.
  Nothing records progress within a file: a restart verifies what it finds, so a crash cannot make a hole look filled.
- **Apply** waits for a value through any outage, and its fetches come first. The decoder starts those that comparisons, `prev_kv`, `ignore_value` and reads in transactions need. Only a client's read can fail.
  A member that stops gives up the calls in flight once apply has waited 0.5 s for one value.
- **A default read** fetches its values during its barrier.
- **Budget.** The downloading members divide 3,800 GETs a second, which leaves the log its share of S3's 5,500. A read that would wait 0.5 s for it gets `too many requests`, which clientv3 does not repeat.
- **Standby.** A member takes clients early only if fewer than half of the members are whole, or half of those are busy.
- **A partial database** has a marker that Pebble cannot parse, so no older release opens it. Blob rewrites, checkpoints, `HashKV` and backups wait for the download.
- **The next checkpoint** must share no object with the restored one. The store copies the common files, and must report the MD5 of the local chunk for each.
  Reading the copies back would take as long as an upload. A store that reports no MD5, as under SSE-KMS, gets an upload.

## What went wrong

| Fault | Evidence | Change |
|---|---|---|
| Each cold read reserved memory for a large response while it waited | A member of 8 GiB sent about 2,000 ranged GETs a second, with 130-160 reads waiting | A small read reserves nothing |
| The download took the store's variance for a queue | It used 47% of a modelled link of 125 MB/s with a limit of 10 ms, 75% with 20 ms, and 88% with 30 ms | 30 ms and smaller decreases: 92%, with a median backlog of 22 ms. 40 ms gave 96% and 29 ms |
| Pebble's `Open` waited for a compaction, in the check of the downloaded database | Goroutine dumps. The restore of 15 GB took 19 s on a loaded machine, and that of 16 GB 7 s afterwards | That check runs without compactions. The second open met one too, for 14 s with 50 million keys, and now cancels it |
| A member that was far behind replaced its whole state by a partial one | With a damaged value in both checkpoints, it never served again | Such a member downloads the whole checkpoint first |
| A new member had linked with one of two peers, and took the other for lost | It served although it was not needed | Links must be missing for a second |
| Other members would shed connections to a standby member | Review | The record has `serving_early` |

## The replay

A checkpoint starts about every 60 s at 1x and takes 20-30 s, so a wiped member replays 20-90 s of log. These runs replay the same 673,000 writes (80 s) above 20 million keys,
on 8 processors of a machine with a load average of 30-80. Each row adds to the one above, and is one run, so differences below a second are noise.

| Change | Replay, s | Profile |
|---|---|---|
| None | 7.9 | Preload of the head cache 18 s of CPU time, lookups 14, apply 4.7, flushes and compactions 4.7, decoding 3 |
| SipHash instead of SHA-256 for fingerprints, no copies of events, a zstd decoder for each processor | 7.5 | Preload 13 s. Under profile-guided optimization, `sha256.Sum256` had allocated for each key |
| The preload waits until the member serves, or until lookups have cost as much; lookups in groups of 512 KiB | 8.7 | Lookups 21 s. **Wrong guess:** the groups were hardly used, because the log started a task for each fetched batch, thousands at once |
| No such tasks before the member serves | 5.1 | Lookups 12 s; apply 4.0 |
| No allocation for dropped events; 6 MiB ahead instead of 3 | 5.5 and 4.5 | Apply 3.4 s |
| The head cache is cleared in the background | 4.2; 3.0 at a load average of 30 | Its page faults, 4-8 s of CPU time, overlap the first requests for the log |

The bottleneck is now the apply goroutine, at 4-5 µs a write on that machine; the log's queue stays full. A fifth of that is lookups which the prefetch has not finished.

| Rejected | Reason |
|---|---|
| Preload first, on all processors | Its time grows with the data, and that of the lookups only with the log. Not built |
| More chunks in flight for the index's large files | 540 MB in the first second, with and without it |
| Fetching the log during the index's download | They share the link, and the fetches are not the limit. Not built |
| Faster or more frequent checkpoints | 10 s less log saves 0.5 s. The bursts would delay writes, or the bill would rise. Not built |

## Measurements

Each figure is from one run on a **shared** AMD EPYC machine with 32 cores. The data was freshly loaded, so its index has 0.73 GB.
*Extrapolated:* the 1.05 GB of a steady state add 2.6 s at 125 MB/s, and 0.4 s at 750 MB/s.

### One member

20 GB under the writes of 1x, with 8 cores for the member. A second run with the same `--store-dir` needs no preload.

```sh
printf '%s\n' 'writes 1' 'wait uploaded a checkpoint' 'sleep 20s' 'link 1045' 'wipe ./tailrace' 'load slow 1 3s 110s 0s' |
    sudo go run ./internal/dev/testbed --steps --tool ./tailrace --data-size 20GB --store-dir /dev/shm/bucket --heap-warm-up-scale 0 --output-dir results \
    --init-flags '--recovery-window 0' --member-flags '--memory-mib 16384 --log-retention 30s'
```

| Link, MB/s | Load average | Index and open, s | Writes replayed | Serves after, s | Target, s |
|---|---|---|---|---|---|
| 125 | 50 | 7.9 | 649,000 | 13.4 | 15 |
| 125 | 65 | 7.4 | 881,000 | 14.5 | 15 |
| 750 | 65 | 2.8 | 748,000 | **9.1** | 7 |
| Uncapped, without new writes | 30; 65 | 2.9; 4.3 | 673,000 | 5.9; 8.5 | |

Before these changes, and just after a bulk load, it took 68 s at 125 MB/s; behind 290 s of log, 18 s at 750 MB/s on an idle machine.
**7 s at 750 MB/s is not shown.** The start takes 0.8 s of sequential requests, the index 1.4 s, the two opens 0.5 s, and the replay the rest. No run on an idle machine has finished.
A wipe within a minute of a bulk load is slower: its last 30 s, with over 4 million keys, took about 17 s to replay.

- **All data was local** after 122 s in the first row, which is 1.21 times its 12.6 GB at 125 MB/s.
- **The next checkpoint** took 41 and 43 s on an uncapped link, where the restored member was the only author. The store copied 8.3 GB, and the member uploaded 1.1 GB.

Under its share of 1x the member had no error. These are medians of the generator's p99 over each 12 s, from 15 s after the first answer, with the worst second:

| Run | Write p99, ms | Read p99, ms |
|---|---|---|
| First row, where a read fetched its value after its barrier | 78-97; 149 | 77-145; 186 |
| Second row, in the 12 s at its end | 82; 98 | 84; 91 |
| Second row, in the 24 s before | **107-191; 704** | **110-183; 802** |

The second row's reads are no slower than its writes. *Inferred:* the machine caused its slow seconds, because the writes suffered alike and the generator lagged by 11 ms.

### All members

Seven members with 2 GB at 0.3x, on links of 37.5 MB/s and a machine with a load average of about 80:

```sh
sudo go run ./internal/dev/testbed wipe --processors 3 --data-size 2GB --scale 0.3 --link-mbps 300 --duration 70s \
    --load-flags '--clients 1000 --watches 20000' --member-flags '--checkpoint-interval 20s --memory-mib 2048'
```

All served after 5.5-6.2 s, and had all data after 57-76 s. That was before the change of the download's window. The next checkpoint was stored 20 s after the first member was whole: 1,123 of its 1,311 MB were copied.
No lease was lost, no answer was wrong, and the hashes agreed.

| Seconds after the start | Failed reads a second, of 18,000 | Read p99, ms | Write p99, ms |
|---|---|---|---|
| 7-17 | 3,993 | 4,784 | 2,228 |
| 17-27 | 2,225 | 4,719 | 1,491 |
| 27-37 | 849 | 4,522 | 524 |
| 37-47 | 126 | 3,604 | 279 |
| 47-57 | 0 | 205 | 170 |

The budget is far below the demand. *Extrapolated:* at 1x with 20 GB, about 22,000 of 60,000 reads a second are cold at first, so 30% of the reads fail then, and some until the download is over four fifths done.

**With 20 GB at 1x, the one run did not fit the machine**, whose load average was 80 and whose memory ran out. With 4 processors and 5 GiB each, on links of 125 MB/s,
the two members whose logs were read had their index after 8 s and served after 31-32 s. Before that wipe, seven partial members had failed two thirds of all calls, **writes included**.
No answer was wrong. The run ended before its check of the leases. [One member with 50 million keys](many-keys.md#a-wipe) also refused writes while its reads exceeded the budget.

**Question for separate machines.** Seven members with 20 GB use all 32 cores and the one disk. Do their watches also need minutes to resume when each member has its own?

### Not measured

- Any of the above on an idle machine, or after hours of overwrites.
- The latencies, leases and download time of seven members with 20 GB.
- A real cloud store: its throttling, and the speed and digests of its copies.
