# Figures of earlier versions

This was the performance page at commit 2542efe, and "this version" below means that commit. [The manual](../docs/performance.md) has the present figures.
Times are in milliseconds. The store is `tailrace store` with injected latency.

## Method

| | |
|---|---|
| Load | The [reference load](../docs/benchmarking.md#the-reference-load), or "1x": 9,000 writes, 60,000 default reads and 100,000 watch events a second, on 4,000 connections with 250,000 watches. Arrivals are open-loop, and every answer is checked. |
| Sustained | Write and default read p99 are within 150 ms, with no error |
| Members | Seven, in three zones, with default settings and built with cgo. Each has an AMD EPYC virtual machine with 8 cores and 32 GiB. The store and the generators have machines of their own. |
| Store | 20-80 ms a request, uniform, and 1 PUT in 1,000 with an unknown outcome. The delay is *split* around the commit, unless a row says *before*. |
| Noise | The network is a single-threaded userspace tunnel on each machine's own cores. A member's round trip is 3-5 ms at p50 and 13-38 ms at p99 at 1x. The hosts take up to one core from a machine, varying within minutes. |
| Machines | **The seven members are the fastest of 35 machines tried**, with 11-22 four-core generators. Figures marked † are from seven unselected machines. |
| Version | The next section and [small containers](#small-containers) are of this version. The others are of release 0.1.2 (commit `7d276f3`; † `db87e53`). Figures marked *0.1.0* or *0.1.1* are from those releases, on other machines of this kind, and were not measured again. |

```sh
tailrace store --data-dir DIR --listen 0.0.0.0:9000 --allow-insecure --latency uniform:20ms-80ms --unknown-rate 0.001

export TAILRACE_ENDPOINTS=...                              # on each generator i of n
tailrace bench preload --data-size 1GB --shard i/n
tailrace bench --data-size 1GB --shard i/n --start-time TIME --memory-limit 12GB --warm-up 5s --duration 30s \
    --check-hashes=false --json i.json.gz
tailrace bench merge *.json.gz
```

The tables give the flags that a run adds. Store requests are counted by the store's `/_control/stats`.

## This version

Commit `523c7d4` and release 0.1.2 ran alternately on seven unselected machines, with 1 GB, the store's delay *before* the commit, and nine generators.
Each run lasted 30 s. The latencies are from `tailrace bench probe` on a machine of its own.

| Load | Version | Write p50 / p99, each run | Default read | Cores of the members | PUT/s | GET/s |
|---|---|---|---|---|---|---|
| 1x | This | 66 / 108, 61 / 98 | 52 / 80, 50 / 80 | 13.1-13.4 | 223-231 | 715 |
| | 0.1.2 | 63 / 101, 63 / 99 | 58 / 87, 58 / 88 | 10.3-10.6 | 221-230 | 729-738 |
| 2x | This | 84 / 143, 76 / 125 | 72 / 118, 64 / 103 | 17.0-18.2 | 230-231 | 696-703 |
| | 0.1.2 | 72 / 113, 70 / 106 | 67 / 100, 65 / 95 | 13.8-14.9 | 226-227 | 735 |
| 3x | This | 93 / 166, 90 / 164 | 79 / 143, 77 / 145 | 20.9-21.0 | 233-236 | 713-718 |
| | 0.1.2 | 85 / 182, 97 / 164 | 79 / 164, 88 / 147 | 19.1-20.1 | 231-232 | 741 |

The read p99 target of 70 at 1x is **missed**. At 2x this version is **slower than 0.1.2**, for a reason that was not isolated, and neither version sustains 3x on these links. In one run at 3x this version refused 0.06% of the calls.
It takes a quarter more CPU time at 1x, probably because only a busy member batches its input and output.

### One member

The [test bed](../docs/benchmarking.md#the-test-bed) with `--scales 1,12,16 --duration 15s`, on a kernel network. The versions alternated in twelve runs, of commits `9cdbaaa` and `266cdee` for this one.
The table has the measurements in which the host took at most 0.05 core from the member; [the journal](test-bed.md) has the others.

| Load | Version | Write p50 / p99, each run | Default read | Stale read p99 | Cores |
|---|---|---|---|---|---|
| 1x | This | 48 / 81, 48 / 78 | 36 / 57, 35 / 56 | 4.5-5.4 | 1.5-1.6 |
| | 0.1.2 | 50 / 81, 51 / 83 | 46 / 75, 46 / 74 | 8.1-8.7 | 1.2-1.3 |
| 12x | This | 78 / 115, 91 / 139 | 58 / 101, 73 / 123 | 18-32 | 5.6-6.0 |
| | 0.1.2 | 83 / 121, 91 / 135 | 77 / 120, 85 / 133 | 27-32 | 5.9-6.5 |
| 16x | This | 95 / 172, 119 / 207 | 79 / 164, 101 / 201 | 36-67 | 7.0-7.4 |
| | 0.1.2, which refused calls | 92 / 137, 123 / 209 | 89 / 141, 124 / 227 | 35-56 | 6.8-7.7 |

Both sustain 12x and not 16x, so the target of **twice the capacity is missed**. So are those of 46 / 75 for writes and 35 / 55 for reads at 1x, narrowly.

### Faulty peers

One run at 1x on seven other unselected machines, with each fault twice for 22 s. The probe used five healthy members, or all seven for the groups, and measured from 6 s into each fault.

| Fault | Write p50 / p99, each time | Default read | PUT/s | GET/s |
|---|---|---|---|---|
| None | 59 / 96, 60 / 93 | 47 / 73, 46 / 69 | 222-224 | 714-721 |
| One member sends everything 15 ms late | 59 / 96, 57 / 88 | 46 / 74, 46 / 68 | 227-228 | 721-725 |
| The store answers one member with status 500 | 58 / 91, 58 / 92 | 46 / 69, 45 / 69 | 226-230 | 727 |
| One link is cut | 62 / 98, 62 / 96 | 49 / 73, 49 / 73 | 224-239 | 718-731 |
| One member is cut off from its peers | 72 / 106, 72 / 105 | 71 / 104, 70 / 106 | 224-237 | 850-873 |
| Groups of three and four | 72 / 108, 76 / 114 | 68 / 103, 72 / 113 | 225-232 | 900-909 |

No request of the load failed. The table omits the start of each fault and the faulty member's own clients: the load's worst second had a write p99 of 1,229.

## Latency

One run of 30 minutes at 1x (`--data-size 20GB --duration 30m --request-ids`), with checkpoints and compaction running. One
member was killed and wiped in minute 11, and another was killed for 35 s in minute 22. No request failed, there was no wrong
answer, and all seven hashes were equal at the end.

| | p50 | p99 | p99.9 | Targets |
|---|---|---|---|---|
| Write | 64 | 114 | 160 | p50 65 and p99.9 160: met. p99 100: **missed** |
| Default read | 60 | 106 | 158 | p99 100: **missed** |
| Stale read | 7 | 33 | 74 | p99 10: **missed** |
| Watch event, from the write's send time | 66 | 115 | 166 | p99 120: met |

The median second had a write p99 of 108. Five seconds were above 220: the two with a kill (1,343 and 1,311) and three of at most 291.
The longest gap between write acknowledgements was 12 ms. The members used 12.4 cores, and sent 237 create-only PUTs and 746 GETs a second.
The network's round trip and the generators' scheduling lag (p99 7 ms) are part of every figure.

| At 1x with 1 GB, runs of 12-30 s | Write p50 | Write p99 |
|---|---|---|
| Without TLS, and with it†; one of ten generators lagged by up to 77 ms at p99 | 59; 58 | 128; 129 |
| `--latency-placement before` (0.1.0), four runs | 66-71 in three | 104-113, and 274 in a disturbed one |
| The tag `baseline`, in which each member races only its own writes; three runs beside 0.1.1 | 315-340 | 680-786 |

| One client on a quiet cluster, `tailrace bench sequential` | Write p50 (target 55) / p99 | Read p50 (target 40) / p99 |
|---|---|---|
| Split† | 43 / 91 | 41 / 92: **missed** |
| Before (0.1.0) | 47 / 73 | 46 / 86: **missed** |

### Other stores

Release 0.1.0, one run each.

| `tailrace store` | Write p50 / p99 / p99.9 | Read p50 / p99 | PUT/s | GET/s |
|---|---|---|---|---|
| `--latency fixed:5ms` | 30 / 48 / 61 | 25 / 40 | 228 | 886 |
| `--latency fixed:30ms` | 51 / 74 / 93 | 48 / 69 | 231 | 856 |
| `--latency lognormal:p50=30ms,p99=80ms` | 50 / 124 / 244 | 46 / 131 | 233 | 845 |
| `--latency lognormal:p50=70ms,p99=140ms` | 73 / 120 / 152 | 72 / 113 | 226 | 821 |
| 20-80 ms with `--throttle-rate 0.05` | 64 / 110 / 137 | 58 / 93 | 173 | 759 |

The first lognormal run was slow for its first 5 s, stale reads included; its one-second write p99 was 72-105 after that. On the
two fixed stores, about 20 ms of the p50 is spent outside the store and the log protocol.

### Failures

Release 0.1.0 at 1x with `--request-ids`. No request failed, and no lease was lost.

| Fault | Longest gap between write acknowledgements (target 250) | Worst one-second p99 for clients of other members (target 200) | Write p99 for clients of the failed members |
|---|---|---|---|
| SIGKILL of one member | 46 | 130 | 885 |
| SIGSTOP of one member for 15 s | 33 | 126 | 1,933; they wait 2 s before they move |
| SIGKILL of a zone of three, three runs | 25-46 | 283-344: **missed** | 475-1,442 |

The log does not stall when a zone is lost, but four members take over 1,700 connections and 107,000 watches, and then
carry 1.75 times their load. By arithmetic that saturates their tunnels; the members' own share was not separated.
The third run was as slow in some seconds before the fault.

## 20 GB

From the [30-minute run](#latency).

| What | Target | Measured | Result |
|---|---|---|---|
| Wiped member, until it serves | 1.5 times a raw download of the checkpoint | 140 s, of which its download of 16.0 GB took 112 s. No separate download was timed. | 1.24 times its own download |
| The same | 60 s where the link allows it | 140 s | **Missed** |
| Write p99 during that restore | Within 10% | 115 in the median second, against 108 before | Met |
| Restart on an intact disk | 5 s, plus replay at 5 times the write rate | 11.2 s after 35 s down | Met |
| Member memory | 8 GB | 7.6 GB; 8.2 GB in later runs with overload and large requests | Met at 1x |
| Write p99 during a checkpoint upload (0.1.0) | Within 10% | +3% in the median second, +14% on average | Borderline |
| Bucket size | Levels off | 44 GB at the end and 42-43 GB in the runs after it, or 2.2 times the live data. A checkpoint reached 20.4 GB. | Met |
| Start after 10 million positions (0.1.0; one member, 10,000 keys, no store latency) | Within 1 s of a start after 10,000 | 92-157 against 82-87; wiped, 208-228 against 113-116 | Met |

## Small containers

Resident memory of one member with default flags in a cgroup, with no kill, error or wrong answer:

| Limit | Data | Multiple of the reference load | Peak while loading | Under that load | In a restore after a wipe |
|---|---|---|---|---|---|
| 512 MiB | 100 MB | 0.1 | 216 MiB | 292 MiB | 154 MiB |
| 2 GiB | 20 GB | 0.14 | 927 MiB | 1,356 MiB | 1,180 MiB |

These are single runs with cgo and a store without added latency, on a shared 32-core AMD EPYC. They need root:

```sh
go test ./tests/resources -run - -bench Container -benchtime 1x -timeout 1h -limit-mib 2048 -data-size 20GB -scale 0.14
```

## Capacity

`--scale N`, with checkpoints running. From here on, **runs last 8-30 s, and each figure is one run**. None had a wrong answer.

| Load | Write / read p99 with 1 GB | With 20 GB, just after the preload | With 20 GB, after the 30-minute run | Cores in use, of 56 |
|---|---|---|---|---|
| 2x | **162 / 150** | 139 / 130 | **156 / 150** | 15-19 |
| 2.5x | | **158** / 143 | | 19 |
| 3x | **164-195 / 156-180** in four runs | **172 / 164** | **672 / 745**, with 0.9% refused | 19-27 |

Bold figures are not sustained. The last run began 4 s after a step from several idle minutes. Some clients left members that did not answer
for 2 s, and its one-second write p99 fell only to 262-373. The cause was not found.

![Write p99 by load, with 1 GB and 20 GB](load.svg)

**The target of 3x is missed, and the members' network is the main limit.** At 3x, a member uses 3-4 of its 8 cores. Its tunnel sends 100-130 MB/s,
receives 37,000 packets a second and takes 70-85% of one core. A bare TCP round trip to it then takes 5-18 ms at p50, and a write makes about three.
A kernel network was not available for seven members. Over loopback, a member of 0.1.1 served its seventh of 3x at a write p99 of 99 and 100,
and 174 and 186 when the generator lagged.

10x would need 340 MB/s from each of seven members, which these links do not carry. The storage engine alone applies 200,000 writes a second
to 20 million keys, on 8 cores with memory-backed files:

```sh
GOGC=800 GOMEMLIMIT=5GiB go test ./internal/state/mvcc -run '^$' -bench 'Overwrite$' -benchtime 10x -mvcc.keys 20000000 -mvcc.history 2000000
```

Without sockets, decoding, apply, storage, reads and watches take 47-54 µs of CPU for each write of the reference load with 20 million keys, on an 8-core AMD EPYC VM.
One member's share of 16x would thus take 7-7.7 cores before its sockets. Limited to 8 GiB, page cache included, the same work takes 96-104 µs at 4x, and reads 100-125 MB/s from the disk.
A member with 6 million keys and no other load replays at 17-21 times the reference write rate. There, 50 watchers catch up on the same 300,000 events in 3-4 s, and 6,000 on a prefix without events in 0.13 s.

```sh
GOGC=800 GOMEMLIMIT=5GiB go test ./internal/dev/workload -run '^$' -bench MemberShare -benchtime 1x -timeout 20m -share.keys 20000000 -share.scale 10 -share.warm-up 55s
go test ./internal/api/watch -run '^$' -bench CatchUp -benchtime 1x
```

### Comparison with etcd

etcd 3.7.4 ran with 1 GB, without compaction, and with `GOGC=400 --quota-backend-bytes 8589934592 --snapshot-count 100000
--heartbeat-interval 250 --election-timeout 2500`. On the machines where Tailrace sustained 1x for 30 minutes, it did not sustain 0.5x
(write / read p99 188 / 262). The table therefore gives **etcd's best rates on any machines of this kind**.

| Highest sustained rate (first that failed) | Flags | Tailrace | etcd | Ratio (target 2) |
|---|---|---|---|---|
| The reference mix | `--scale N` | 2x in one of three runs (2.5x) | 0.75x (1x) | 2.7 in that run |
| Writes a second | `--read-rate 0 --watches 0 --write-rate N` | 45,000 (none tried) | 14,000 (20,000) | 3.2 |
| Default reads a second | `--write-rate 0 --watches 0 --read-rate N` | 240,000 (300,000, at p99 152) | 120,000 (160,000) | 2.0 |
| Watch events a second | `--read-rate 0 --write-rate 1000 --event-rate N` | 1,480,000, with an event p99 of 154 (none tried) | 414,000 (600,000) | 3.6 |

![Tailrace's highest sustained rates as a multiple of etcd's](capacity.svg)

**etcd wins on median latency whenever it keeps up**, and it needs no object store. A lightly loaded etcd commits in
milliseconds, which no design on this store can. The next runs were on the same machines†, about ten minutes apart. The generators'
lag had a p99 of 3-8 ms for Tailrace and 4-26 ms for etcd.

| Equal load | Tailrace p50 / p99 | etcd p50 / p99 | Cores, Tailrace / etcd | CPU ratio (target 0.5) |
|---|---|---|---|---|
| The mix at 0.5x: writes | 50 / 83 | 31 / 174 | 7.5 / 19.7 | 0.38 |
| The mix at 0.75x: writes | 55 / 101 | 43 / 205 | 9.7 / 22.8 | 0.43 |
| 10,000 writes a second | 57 / 106 | 21 / 414 | 5.7 / 15.1 | 0.38 |
| 90,000 reads a second | 52 / 87 | 41 / 475 | 6.6 / 21.4 | 0.31 |
| 315,000 events a second | 70 / 128 | 31 / 246 | 7.0 / 17.0 | 0.41 |

Tailrace's cores exclude those of the object store.

### Other traffic

Each row runs beside the reference load or changes it; [Benchmarking](details/benchmarking.md#other-scenarios) has the arguments. The target
is a p99 of 150 for the reference load. In the runs with 1 GB, one generator lagged, and the reference load alone had 128 / 131.

| Scenario | Write / read p99 with 20 GB | With 1 GB† | Also |
|---|---|---|---|
| A million watches | 115 / 101 | **150 / 154** | |
| 10,000 watchers on one prefix | 106 / 96 | 135 / 135 | Their events have a p99 of 193 and 295† |
| 2,000 clients reconnect at once | 114 / 102 | **154 / 156** | 99% resume within 0.21 s and 0.5 s† |
| 40,000 leases, and 4,000 that expire in one second | | 143 / 143 | Expiry events have a p99 of 1.02 s from the deadline |
| `--skew 0`; `--skew 1.3` | | 133 / 135; 143 / 147 | |
| Lock contention | | 137 / 141 | |
| 1 MB values | 123 / 108 | **172 / 168** | Their writes have a p50 of 117-122 |
| Paging through 2 million keys | | 139 / 147 | Takes 101 s, one store round trip a page |
| 100 unlimited ranges of 20 MB | 116 / 106 | **170 / 176** | Take 7.5-8.0 s |
| Deleting a million keys in one request | | 133 / 137 | Takes 59 ms |

[The cost of a request](details/request-cost.md#measuring) has the figures for costly transactions.

### Overload

[Overload](../docs/limits.md#overload) describes the admission of this version, which has no figures from an idle machine yet. It makes a burst wait where 0.1.2 refused it, and
that has a cost in lasting overload. These are single runs of the test bed on a loaded machine:

| Bottleneck | This version | The admission of 0.1.2 |
|---|---|---|
| Two cores, offered 144,000 reads a second | 73,700 answered, p99 786 | 128,700 answered, p99 303, on an idle machine |
| A link with 1/1.7 of the demand, for the first 18 s | Read p99 4,391 | 655, at the same rate |

### Member count

Each member has its own 8-core machine. One and three members had 100 MB and ran at the same time, and the others had 1 GB.
The 21 machines were not selected, and ran commit `e94fc31` with 46 generators.

| Members | Write p99 at 9,000 a second | PUT/s | Reads a second (p99) | Events a second (p99) | The mix (write / read p99) |
|---|---|---|---|---|---|
| 1 | 114 | 428 with the next row | **35,000 (315)** | **165,000 (2,261, with timeouts)** | |
| 3 | 106 | | 105,000 (120) | 514,000 (145) | |
| 7 | 106† at 10,000 | 222 | 240,000 (130); **300,000 (152)** | 1,480,000 (154) | 2x (139 / 130) at best |
| 21 | 112 | 222 | 600,000 (143); **800,000 (166)** | 3,080,000 (141); **4,480,000 (258)** | 3x (131 / 127); **5x (168 / 172)** |

Write latency and store requests are level, and read and watch capacity grow with the members. One member carries all 4,000 connections through one tunnel.

## Request cost

At S3 Standard's prices ($0.005 for 1,000 PUTs, $0.0004 for 1,000 GETs), without storage and transfer. `tailrace status`
shows the figure for a running cluster. The table is from 0.1.0. [This version](#this-version) sends about 14% fewer GETs at 1x, and the same requests at 3x as at 1x.
By arithmetic, its checks of the store add $2.30 a month to the idle cost.

| Cluster of seven | PUT/s | GET/s | 30 days | Write p50 / p99 |
|---|---|---|---|---|
| Idle (target $20) | 0.5, with LISTs | 7.8 | $15 | |
| One sequential client | 47-53 | 45-50 | about $700 | 47-54 / 73-98 |
| 1x, `--put-budget 125` | 116 | 435 | about $2,000 | 83 / 135 |
| 1x, `--put-budget 250`, the default | 225-235 | 827-837 | about $3,900 | 59-61 / 101-105 |
| 1x, `--put-budget 500` | 452 | 1,645 | about $7,600 | 61 / 111 |

Requests are batched, so the bill of a busy cluster follows `--put-budget` and not the load. The rows for 125 and 500
are single runs soon after a restart, which adds about 9 ms to the p99.

## Against release 0.1.2: request cost

In 4 GiB at feature version 2, a member's resident memory peaks at 1.6-1.8 GiB when it applies or replays 5,000 compressible puts of 1 MiB,
a deletion of 10,000 such values with `prev_kv`, or 300 transactions of 100 `ignore_value` puts. It replays a bucket in which
0.1.2 wrote them within 1.6-1.9 GiB.

## Against release 0.1.2: overload

On the same machine, alternately:

| Load | 0.2 | 0.1.2 |
|---|---|---|
| `bulk-load --concurrency 400` alone, three members on loopback, 1 KB values: puts a second | 154,000; 168,000 | 176,000; 199,000, with refusals |
| The same with values of 64 bytes | 176,000; 185,000 | 211,000; 223,000 |
| A member with two cores, offered 144,000 reads a second: answered (p99) | 140,600 (291); 140,600 (283) | 137,700 (260); 143,700 (133) |
| A link of 280 Mbit/s, offered 40,000 reads a second, from the fourth second: answered (p99) | 25,100 (573) | 25,500 (356) |

## Against release 0.1.2: performance

One pair of runs of 20 s at each load, with 1 GB, on a build between `c40af39` and `d99abed` that had the latter's changes. The hosts took 0.3-0.8 core from the mean member, which is more than usual.

| Load | Version | Write | Default read | Cores of all members |
|---|---|---|---|---|
| 1x | This | 73 / 122 | 61 / 101 | 12.5 |
| | 0.1.2 | 77 / 130 | 69 / 113 | 12.8 |
| 2x | This | 84 / 172 | 70 / 158 | 17.9 |
| | 0.1.2 | 94 / 170 | 86 / 162 | 18.8 |
