# Performance

## Release 0.3

The other figures in this manual are of release 0.2, which their tables call "this version". Release 0.3 checks `cluster.json` beside each claim, and waits for the slower of the two requests.
Three runs of seven members on one 32-core AMD EPYC machine, at a fifth of the reference load, had 60-62 / 95-96 for writes and 43-44 / 80-81 for default reads:
about 15 / 18 and 8 / 26 more than 0.2. [The journal](../../journal/fix-costs.md) has the commands. The test bed's figures were measured without that check on its log-only members.

## Method

| | |
|---|---|
| Load | The [reference load](benchmarking.md#the-reference-load), or "1x": 9,000 writes, 60,000 default reads and 100,000 watch events a second, on 4,000 connections with 250,000 watches. Arrivals are open-loop, and every answer is checked. |
| Latency | From the [probe](benchmarking.md#the-probe), on a core or a machine of its own |
| Sustained | Write and default read p99 are within 150 ms, with no error |
| Members | Default settings, built with cgo, from commit `948efe3` unless marked |
| Store | 20-80 ms a request, uniform, all of it before the commit. 1 PUT in 1,000 has an unknown outcome. |

## Latency on a kernel network

The [test bed](benchmarking.md#the-test-bed) measures one 8-core member's share of 1x with 1 GB, here on a 32-core AMD EPYC virtual machine.
The rows alternated three times, for 40 s, 15 s and 10 s.

```sh
sudo go run ./internal/dev/testbed --duration 40s
sudo go run ./internal/dev/testbed --duration 10s --data-size 200MB --store-latency fixed:5ms --put-budget 1000
```

| | Write | Default read | Stale read p99 | Cores | PUT/s | GET/s |
|---|---|---|---|---|---|---|
| This version | 46.1-46.6 / 78-81 | 34.8-35.3 / 54-55 | 3.9-4.2 | 1.3 | 239-242 | 843-845 |
| This version on a 5 ms store | 9.0-9.2 / 11.6-12.3 | 8.0-8.3 / 10.8-11.8 | 1.6-2.0 | 2.0-2.2 | 901-907 | 3,385 |

The worst run **misses** each target: 46 / 75 for writes and a p99 of 3 for stale reads, and by 0.3 ms both 35 / 55 for reads and a write p99 of 12 on the 5 ms store.
The protocol alone, simulated without CPU time or a network, gives writes 41 / 71 and reads 32 / 49. The stale reads' tail is time in the guest kernel's run queue.

Mean time in each [stage](../../docs/monitoring.md#stages-of-a-request), in the slowest of those runs:

| | Queue | Gather | Store | Catch-up | Apply | Respond | Flush | Sum | The probe |
|---|---|---|---|---|---|---|---|---|---|
| Write | 10.8 | 1.5 | 32.3 | | 2.0 | 0.1 | 0.7 | 47.5 | 47.6 |
| Default read | 0.7 | | 31.8 | 1.3 | 1.1 | 0.1 | 0.6 | 35.6 | 35.8 |

A write's queue is half of the interval between positions, which `--put-budget` sets.

### One quiet client

`tailrace bench sequential` against `tailrace dev --store-latency fixed:5ms --store-latency-placement before --store-no-fsync`, three runs of 3 s on the same machine:

| Members | Write p50 | Default read p50 | A write's mean store request | Its gathering |
|---|---|---|---|---|
| 3 | 7.7-7.9 | 6.8-6.9 | 6.6 | 0.8 |
| 7 | 8.6 | 6.9-7.0 | 6.6 | 1.3 |

The target for writes, 2 ms above the store's 5, is **missed**.

## Seven machines

Seven members in three zones each have an AMD EPYC virtual machine with 8 cores and 32 GiB, taken without selection. The store, the probe and nine 3-core generators have their own.
**The network is a single-threaded userspace tunnel** on each machine's cores, and the hosts take up to two cores from a member, varying within minutes.
With no load but the probe, such a cluster had a stale read of 2.6 / 14, a write of 57 / 88 and a default read of 44 / 73.

```sh
tailrace store --data-dir DIR --listen 0.0.0.0:9000 --allow-insecure --no-fsync \
    --latency uniform:20ms-80ms --latency-placement before --unknown-rate 0.001
tailrace init --recovery-window 0

export TAILRACE_ENDPOINTS=...                              # on each generator i of 9
tailrace bench preload --data-size 20GB --shard i/9 --preload-concurrency 16
tailrace bench --data-size 20GB --shard i/9 --start-time TIME --warm-up 4s --duration 30m --request-ids --check-hashes=false
tailrace bench probe --start-time TIME --warm-up 4s --duration 30m      # on its own machine
```

### 30 minutes with 20 GB

One run at 1x, begun 30 s after the preload, with checkpoints and compaction running. No request failed, and there was no wrong answer.

| | p50 | p99 | p99.9 | Slowest | Target |
|---|---|---|---|---|---|
| Write | 61 | 98 | 118 | 209 | p99 85 and p99.9 110: **missed** |
| Default read | 49 | 77 | 95 | 199 | p99 70: **missed** |
| Stale read | 3.3 | 12.5 | 22 | 99 | |

| Member | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Write p99 | 103 | 95 | 93 | 106 | 98 | 91 | 97 |
| Cores in use | 2.0 | 1.8 | 1.9 | 2.4 | 2.4 | 1.5 | 2.0 |
| Cores that the host took | 0.31 | 0.28 | 0.12 | 0.15 | 0.12 | 0.01 | 0.24 |

The network accounts for most of the miss: against the test bed, a write spends 4 ms more in gathering, 5 ms more in the store request, and 3 ms on its way from and to the client.
The cluster sent 248 PUTs and 852 GETs a second. A member took at most 8.0 GB of memory, and the bucket ended at 44 GB. The generators' watch events had a p99 of 111-137 from the write's send time.
An earlier run was stopped after 11 minutes with a write p99 near 130, because the store's host took 4-5 of its 8 cores.

### Higher loads

These runs of 20-25 s followed on the same cluster, in this order. None had a wrong answer. **The generators did not deliver these loads**: in each run some fell seconds behind
and had timeouts, or one of the nine did not start. So the target of 2.5x is **not shown**, and no load above 1x counts as sustained.

| Offered | Before it | Reads answered | Write | Default read | Write p99 of the best and the worst member |
|---|---|---|---|---|---|
| 2.5x | 30 minutes at 1x, and 2 idle minutes | 93% | 76 / 162 | 62 / 154 | 106, 207 |
| 3x | 2 idle minutes | 88% | 93 / 266 | 84 / 319 | 114, 455 |
| 2x | 3x | At most 89% | 73 / 147 | 62 / 133 | 103, 242 |
| 3x | 2x | Not counted | 89 / 231 | 78 / 254 | 116, 295 |

A member that was then wiped served again after 441 s, of which the download of 19.8 GB took 413 s. The load of 1x ended 150 s into that.
A raw download by a script reached only 35 MB/s in a sample of 16 s, so no ratio is given. [Member capacity](member-capacity.md) has one from a kernel network.

## Faulty peers

These figures are **simulated**: seven members each send 150 writes and 150 reads a second, without CPU time. Each is the mean of three seeds, over 20 s that begin 5 s into the fault.
They omit the faulty member's own clients. The command is `go test ./internal/log -run '^$' -bench PeerFaults/before -benchtime 3x -timeout 0`.

| Fault | Write | Default read p99 | PUT/s | GET/s |
|---|---|---|---|---|
| None | 56 / 89 | 74 | 235 | 1,063 |
| One member's links add 15 ms | 56 / 90 | 75 | 235 | 1,081 |
| A tenth of one member's messages are 200 ms late | 57 / 91 | 79 | 235 | 1,057 |
| One link is cut | 56 / 89 | 74 | 235 | 1,064 |
| The store answers one member with status 503 | 55 / 88 | 75 | 235 | 948 |
| One member is cut off from its peers | 86 / 120 | 120 | 234 | 1,333 |
| Groups of three and four | 86 / 124 | 118 | 234 | 1,664 |
| The same, over the first 20 s of the fault | 88 / 491 | 226 | 241 | 1,654 |
| Every member is cut off | 123 / 196 | 184 | 180 | 990 |

## The first working version

At commit `9e7989b` each member raced only its own writes. It alternated three times with this version, for 12 s each, as `tailrace dev` on one 8-core virtual machine
under `tailrace bench --data-size 20MB --scale 0.1 --clients 400 --watches 25000`:

| | Write | Default read | Cores |
|---|---|---|---|
| This version | 51-52 / 85-89 | 39-40 / 62-66 | 4.5-4.6 |
| The first | 283-299 / 623-672 | 133-137 / 291-320 | 5.6 |

## Comparison with etcd

Three members of each ran on the same three 8-core machines with 1 GB, alternately for 20 s, once at each load. Tailrace was the build of the previous table. etcd 3.7.4 ran without compaction,
and with `GOGC=400 --quota-backend-bytes 8589934592 --snapshot-count 100000 --heartbeat-interval 250 --election-timeout 2500`.

| | Highest sustained load | Its write | Its read | Cores | Next load | Its write p99 |
|---|---|---|---|---|---|---|
| Tailrace | 0.8x | 80 / 131 | 73 / 114 | 7.3 | 1.1x | 340, with errors |
| etcd | 0.2x | 16 / 69 | 20 / 84 | 8.3 | 0.3x | 233 |

The ratio is 4, which is the target, but these steps only place it between 2.7 and 5.5. Tailrace's cores exclude those of the store.
**etcd has the lower latency whenever it keeps up**, and it needs no object store.
