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
- **Budget.** The downloading members divide 3,800 GETs a second, which leaves the log its share of S3's 5,500. A read that would wait 0.5 s for it is refused.
- **Standby.** A member takes clients early only if fewer than half of the members are whole, or half of those are busy.
- **A partial database** has a marker that Pebble cannot parse, so no older release opens it. Blob rewrites, checkpoints, `HashKV` and backups wait for the download.
- **The next checkpoint** must share no object with the restored one. The store copies the common files, and must report the MD5 of the local chunk for each.
  Reading the copies back would take as long as an upload. A store that reports no MD5, as under SSE-KMS, gets an upload.

## What went wrong

| Fault | Evidence | Change |
|---|---|---|
| Each cold read reserved memory for a large response while it waited | A member of 8 GiB sent about 2,000 ranged GETs a second, with 130-160 reads waiting | A small read reserves nothing |
| The download took the store's variance for a queue | It used 47% of a modelled link of 125 MB/s with a limit of 10 ms, 75% with 20 ms, and 88% with 30 ms | 30 ms and smaller decreases: 92%, with a median backlog of 22 ms. 40 ms gave 96% and 29 ms |
| Pebble's `Open` waited for a compaction, in the check of the downloaded database | Goroutine dumps. The restore of 15 GB took 19 s on a loaded machine, and that of 16 GB 7 s afterwards | That check runs without compactions. The second open can still meet one: Pebble does not export its scheduler, so it cannot be wrapped |
| A member that was far behind replaced its whole state by a partial one | With a damaged value in both checkpoints, it never served again | Such a member downloads the whole checkpoint first |
| A new member had linked with one of two peers, and took the other for lost | It served although it was not needed | Links must be missing for a second |
| Other members would shed connections to a standby member | Review | The record has `serving_early` |

The replay ran at about 70,000 writes a second on a loaded machine, and at about 170,000 on an idle one. On the first, apply was blocked for less than a tenth of the time, and the lookups of cold keys
took three times its CPU time on other goroutines. **The replay was not made faster**, and the log is not fetched during the download of the index.

## Measurements

Each figure is from one run.

### One member

20 GB under the writes of 1x, on an idle AMD EPYC machine with 8 cores for the member:

```sh
printf '%s\n' 'writes 1' 'wait uploaded a checkpoint' 'wait uploaded a checkpoint' 'sleep 3s' 'link 6270' 'wipe ./tailrace' 'load fast 1 3s 25s 0s' |
    sudo go run ./internal/dev/testbed --steps --tool ./tailrace --data-size 20GB --heap-warm-up-scale 0 --output-dir results \
    --init-flags '--recovery-window 0' --member-flags '--memory-mib 16384 --log-retention 30s'
```

| Link, MB/s | Checkpoint, GB | Index and open, s | Entries replayed | Serves after, s | Values local after the open, s |
|---|---|---|---|---|---|
| 750 | 12.2 | 2.5 | 13,700, about 290 s of 1x | **18.2** | 33 |
| 750 | 8.3 | 6.6 | 17,000, with the end of the preload | 51 | 27 |
| 125 | 6.1 | 5.6 | 9,800, with half of the preload | 68 | 101 |

The last two rows are from an earlier run, before the change to the check's compactions, which wiped the member before its newest checkpoint was verified.
**No row meets the targets of 7 and 15 s, because each had a long log above its checkpoint**: the [uploads had fallen behind](checkpoint-uploads.md#limits) in the preload.
*Extrapolated* from the first row, a minute of log gives about 6.5 s at 750 MB/s, and 14 s at 125 MB/s.

Under its share of 1x the member had no error. These are medians of the generator's p99 over each 5 s:

| Run | Write p99, ms | Read p99, ms |
|---|---|---|
| Third row, while it downloaded | 71-80 | 103-124 |
| First row, while it downloaded and just after | 78-114, with a worst second of 303 | 59-126, with a worst second of 186 |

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

### Not measured

- The time until all data is local against a raw download at 125 MB/s, and a wipe of all members with 20 GB.
- 50 GB and 50 million keys. *Extrapolated* from the index's size, the first answer takes 2.5 times as long, less the replay.
- 20 GB in a cgroup of 8 GiB. The one run met a load average of 200, and says nothing about the member.
- A real cloud store: its throttling, and the speed and digests of its copies.
