# What one member carries

## Sustained load

| Data | Load | Runs | Write | Default read | Cores | Sustained |
|---|---|---|---|---|---|---|
| 1 GB | 12x | Three of 12 s | 75-77 / 111-118 | 57-59 / 102-110 | 5.3-5.4 | Yes |
| 1 GB | 16x | Three of 12 s | 86-93 / 141-162 | 71-78 / 135-150 | 6.7-6.9 | In two |
| 20 GB | 10x | One of 10 minutes | 84 / 191 | 68 / 188 | 6.6 | No: it also refused or missed 0.1% of the calls |

```sh
sudo go run ./internal/dev/testbed --scales 12,16 --duration 12s
sudo go run ./internal/dev/testbed --data-size 20GB --scales 10 --warm-up 10s --duration 590s --heap-warm-up-scale 0 \
    --init-flags '--history-retention 1m --recovery-window 0' --member-flags '--log-retention 1m --checkpoint-interval 1m'
```

**The target of 16x with 20 million keys is missed, and the limit is CPU time.** Eight cores allow 56 µs for each write at 16x, with the reads and events
that accompany it. That takes 47 µs with 1 GB and 73 µs with 20 GB, where history is removed, blob files are rewritten and most values miss the cache.
No lower load was run with 20 GB. At 10x the backlog did not grow, the disk took 112 MB/s, and the database levelled off at 22 GB. The page cache held all of it.

Above about 3.5x, writes arrive faster than the default `--checkpoint-upload-rate`. Checkpoints then take up to a full upload, 6 minutes at 10x, and the log is kept meanwhile.

## Recovery

| Start, with 20 GB | Result | Target |
|---|---|---|
| After 60 s down, under the writes of 1x | Replays at 14.8 times that rate, and serves after 15 s, on a host that was short of CPU | 15 times: **missed** |
| After a wipe, under the writes of 1x | Serves after 23.1 s, of which 5.3 s are replay at 13.5 times. A raw download of its 12.2 GB took 13.3 s | 1.15 times the download: **missed**, at 1.74 |

```sh
sudo go run ./internal/dev/testbed --data-size 20GB --duration 45s --heap-warm-up-scale 0 --faults restart,wipe \
    --init-flags '--recovery-window 0' --member-flags '--checkpoint-upload-rate 300000000'
```

The two rows are single runs on different clusters, and the first followed an overload. A replay starts with cold caches, and takes about 5 s for each minute of the reference load.
The store here delivers 900 MB/s; on a slower link the replay is a smaller part.

A member that is wiped just after a bulk load of 12 GB serves after 49-58 s, alone with its store on an 8-core machine. Nearly all of it is replay,
because the checkpoints had reached 1 of 6.5 GB. Raise `--checkpoint-upload-rate` for a bulk load. `--faults wipe-after-preload` measures this case.

## A small member

A member with 2 cores, 8 GiB and 20 GB of data, on an 8-core machine that also ran the rest of the test bed. Each row is from one run, in the first five minutes after a start.
The run with 3,000 IOPS still allowed three concurrent compactions, where such a member now runs one.

| Disk | Load | Write p99 | Read p99 | Disk reads a second |
|---|---|---|---|---|
| 3,000 IOPS | 0.5x | 106 | 86 | 1,540 |
| 3,000 IOPS | 0.75x | 119 | 112 | 2,400 |
| 3,000 IOPS | 1x | 1,327, then 401 | 3,867, then 455 | At the cap |
| 4,500 IOPS | 1x | 213-295 | 229-360 | 2,750-3,020 |

```sh
sudo go run ./internal/dev/testbed --data-size 20GB --scales 0.5,0.75,1,1 --warm-up 40s --duration 30s --heap-warm-up-scale 0 \
    --preload-cores 0-7 --member-cores 0-1 --generator-cores 2-3 --probe-cores 4 --store-cores 4-5 --log-only-cores 5-7 \
    --memory-limit 8GiB --disk-iops 3000 --load-flags '--memory-limit 2GB' \
    --init-flags '--recovery-window 0 --history-retention 1m' --member-flags '--checkpoint-upload-rate 8000000'
```

**The target of a p99 of 100 at 1x is missed.** That share reads about 2,800 values a second that no cache has seen, and takes 1.5 of the 2 cores. Such a member sustains 0.75x.

## Other traffic

One run each of 15 s, with the member on 3 cores of an 8-core machine, 1 million keys and `--scales 2`:

| Flags | Write | Default read | Cores |
|---|---|---|---|
| None | 67 / 102 | 54 / 83 | 1.98 |
| `--tls --auth` | 73 / 126 | 58 / 106 | 2.25 |
| `--skew 0` | 64 / 104 | 52 / 81 | 1.97 |
| `--value-size 100 --data-size 100MB` | 56 / 89 | 46 / 69 | 1.71 |
| `--value-size 100000` with 10,000 keys and `--scales 0.05`, which writes 45 MB/s | 83 / 168 | 65 / 168 | 1.95 |

A range through the JSON gateway takes 2.2-2.4 times the member's CPU time of one through gRPC, with values of 1 KB and of 100 KB, and a put 1.3-2 times.
These ratios are from a loaded machine: `go test ./tests/resources -run - -bench Gateway -benchtime 100x`.
