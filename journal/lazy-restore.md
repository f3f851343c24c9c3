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

The machine is an otherwise idle AMD EPYC with 32 cores and 128 GiB, unless a passage says so. The data was freshly loaded, so its index has 0.73 GB.
*Extrapolated:* the 1.05 GB of a steady state add 2.6 s at 125 MB/s, and 0.4 s at 750 MB/s.

### One member

20 GB under the writes of 1x, with 8 cores for the member and its files on tmpfs. A second run with the same `--store-dir` needs no preload.

```sh
printf '%s\n' 'writes 1' 'wait uploaded a checkpoint' 'sleep 20s' 'link 1045' 'wipe ./tailrace' 'load slow 1 10s 95s 0s' |
    sudo go run ./internal/dev/testbed --steps --tool ./tailrace --data-size 20GB --dir /dev/shm --store-dir /dev/shm/bucket --heap-warm-up-scale 0 --output-dir results \
    --init-flags '--recovery-window 0' --member-flags '--memory-mib 16384 --log-retention 30s'
```

| Link, MB/s | Writes replayed | Start, index and open, s | Replay, s | Serves after, s | Target, s |
|---|---|---|---|---|---|
| 125 | 517,000 | 7.7 | 4.0 | 11.8 | 15 |
| 750 | 414,000 | 3.4 | 3.4 | 6.9 | 7 |
| 750 | 505,000 | 3.4 | 3.8 | **7.3** | 7 |
| 750 | 601,000 | 3.5 | 4.0 | **7.6** | 7 |

**7 s at 750 MB/s holds only behind about 45 s of log.** Each further 100,000 writes add 0.35 s, so the 90 s before a checkpoint is stored would take an extrapolated 8.3 s.
Nothing was changed for that, and the replay was not profiled on this machine. With a load average of 50-65, it took 13.4 and 14.5 s at 125 MB/s (649,000 and 881,000 writes), and 9.1 s at 750 MB/s (748,000).
Before the changes to the replay, and just after a bulk load, it took 68 s at 125 MB/s. A wipe within a minute of a bulk load is still slower: its last 30 s, with over 4 million keys, took about 17 s to replay.

| Under its share of 1x; one run each | 125 MB/s | 750 MB/s | Target |
|---|---|---|---|
| Write p99, ms | 79 | 84 | 100 |
| Read p99, ms | 82 | 81 | 150 |
| Errors | 0 in 95 s | 0 in 25 s | 0 |
| All data local, s | 121, which is 1.19 times 12.6 GB at the link's rate | 25 | 1.25 times, on the slow link |
| Next checkpoint after that, s; the uplink is uncapped | 41 | 29 | 60 |

### All members

[Writes after a wipe of all members](wipe-of-all-members.md) has later changes and runs.

Seven members with 20 GB at 1x, on links of 125 MB/s. The store's objects and two members' files were on tmpfs, and five members shared one disk. The store came from a run like the one above.

```sh
sudo go run ./internal/dev/testbed wipe --data-size 20GB --dir /var/tmp --store-dir /dev/shm/bucket --wipe-at 15s --duration 215s --member-flags '--memory-mib 8192 --log-retention 30s'
```

**Both runs saturated the machine**: 0-13% of its processor time was idle. In the second, which has the fix of [6.52](bugs/6.52-resuming-watches-exhaust-response-memory.md), the disk was saturated too,
with 12-56% of the time waiting for it from 60 s on. The members were partial before the wipe as well, so the baseline is the time after the download.

| | First run | Second run |
|---|---|---|
| Index and open, s | 8.0-8.4 | 8.2-8.6 |
| First answer, s | 15.6-16.3 | 16.9-17.6 |
| Writes fail after that, for | 8 s | 8-14 s. Another 9,000 failed at 60-110 s, when members fell behind the log |
| Leases lost, of 4,000, with a reconnect period of 20 s | 0 | 0 |
| Wrong answers | 0; equal hashes | 0; hashes not compared |
| All data local, s | 126-133, which is 1.28-1.34 times 12.3 GB at the link's rate | 132-159 |
| Next checkpoint, s after the first and the last member was whole | 38 and 31 | Not reached |
| Median of range reads, ms | 720 | 94 |
| **Time to resume a client's watches** | Median 166 s | p99 123 s. 2,643 of 4,000 streams were behind at the end |
| GETs a second at the store, during the download | Up to 5,000 | Up to 5,000, and 5,600 once |
| The same in the busiest second of the replay | **5,600** | **6,650** |

The replay is exempt from the budget, so seven at once briefly exceed S3's 5,500. The development store does not throttle.

The first run over time. A p99 is the median of ten seconds' p99, and that of reads includes the accepted cold ones, which wait up to 0.5 s for the budget:

| Seconds after the start | Failed writes a second | Write p99, ms | Lease renewal p99, ms | Failed reads a second, of 60,000 | Read p99, ms |
|---|---|---|---|---|---|
| 17-27 | 2,453 | 2,327 | 655 | 27,889 | 2,097 |
| 27-37 | 0 | 479 | 332 | 17,671 | 1,065 |
| 37-47 | 0 | 133 | 139 | 14,781 | 705 |
| 57-67 | 0 | 414 | 410 | 10,101 | 1,098 |
| 77-87 | 0 | 223 | 229 | 5,866 | 1,589 |
| 97-107 | 0 | 135 | 145 | 1,953 | 1,130 |
| 117-127 | 0 | 166 | 162 | 21 | 1,917 |
| 127-207, with all data local | 0 | 96-118 | 97-122 | 0-1 | 647-1,262, because of 6.52 |

The 1.15 million refusals with `too many requests` match the failed reads outside the outage. The first row also drains the generator's 50,000 calls that have waited through the outage, while the preload of the head cache takes 30% of a member's processor time.
A compare-and-swap whose preceding read is refused is not sent, so the clients complete about 8,600 writes a second instead of 9,000.

Before the fixes of [6.51](bugs/6.51-cold-reads-overload-partial-member.md), on a machine with a load average of 80, seven such members served after 31-32 s and failed two thirds of all calls, writes included.

### All members, on separate machines

**Question.** Seven members with 20 GB use all 32 cores and the one disk. Do their watches also need minutes to resume when each member has its own?
**On six of seven they needed under 20 s, and on the slowest over 110 s** ([6.53](bugs/6.53-watches-resume-slowly-after-restart-of-all.md)).

Each member had an 8-core VM and `--memory-mib 16384`, the store one more, and two shards of the generator 6 cores each. [These VMs' network](growth-target.md#method) is slow, and their speeds differ.
The store's memory allowed 20 million keys of 600 bytes: **12 GB**, in a checkpoint of 8.4 GB. The links had no cap, and the store delivered about 0.4 GB/s in all. This is one run; in an earlier attempt, the script had restarted only four members.

| | Before the wipe | After it |
|---|---|---|
| First answer, s | | 15-19, of which 11-14 precede the replay |
| Write p99, ms; the median of each 10 s | 248-1,073 | 217-1,187, from 35 s after the start |
| Read p99, ms | 233-1,089 | 684-1,294 |
| Failed writes | 50 in 30 s | None from 29 s after the start. Until then 40,000 were refused, beside those that the outage failed |
| Failed reads a second | 0-33 | 20,000 at 30 s, 10,000 at 60 s, 2,000 at 120 s |
| Leases lost; wrong answers | | 0; 0 |
| All data local, s | | 102-158 |
| Next checkpoint, s after the first member was whole | | 33 |

### Not measured

- Any of the above after hours of overwrites.
- A real cloud store: its throttling, and the speed and digests of its copies.
