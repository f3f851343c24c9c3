# Benchmarking

## The reference load

The defaults are the reference load with 1 GB of data. `--scale N` multiplies the rates.

| Part | Default | Flags |
|---|---|---|
| Connections | 4,000, spread evenly over the endpoints | `--clients` |
| Leases | one for each client, TTL 15 s, renewed every 5 s | `--leases`, `--lease-ttl` |
| Linearizable reads | 60,000/s; 3% are ranges of up to 8 keys | `--read-rate`, `--range-share` |
| Stale reads | one before each compare-and-swap | `--stale-read-rate` adds more |
| Writes | 9,000/s: 65% put, 20% compare-and-swap, 5% delete, 10% lock acquire or release | `--write-rate`, `--cas-share`, `--delete-share`, `--lock-share` |
| Locks | 10,000, held for 10 ms; an attempt on a held lock fails and is not repeated | `--locks`, `--lock-hold-time` |
| Watches | 250,000, 80% on keys and 20% on prefixes, placed to deliver about 100,000 events/s | `--watches`, `--event-rate` |
| Keys | 1 million; Zipf exponent 0.99, hot keys scattered over the key range | `--data-size` or `--keys`, `--skew` |
| Values | lognormal sizes with a mean of 1,000 bytes, about 2:1 compressible | `--value-size` |

Arrivals are a Poisson process that never waits for a response, and latency counts from the intended send time.
A dependent request (a compare-and-swap after its read, a lock release) is due when the step before it ends.
Above `--max-in-flight` operations, arrivals count as errors. Each run has a fresh `--seed`, which it prints.

A run first writes the keys that are missing. `tailrace bench preload --data-size 20GB` does that alone, and resumes
after an interruption. Use the same `--data-size` and `--value-size` in both, and do not preload a prefix that is under load.

## Reading the report

| Figure | Meaning |
|---|---|
| `write`, `read` | totals of the indented classes below them; `read` is linearizable reads only |
| `watch` | from a put's intended send time to its event; the rate counts every event |
| `lease` | renewals |
| `reconnect` | from a disconnection until the client's watches are all created again |
| `expiry` | from a lease's deadline to the event for its key |
| `refusal` | from an operation's intended send time to `too many requests`; its own class counts it as an error |
| rate, percentiles | successful operations; percentiles are rounded up by at most 1.6% |
| conflicts | failed comparisons, held locks and deletes of absent keys; these are successful operations |
| worst 1s p99 | the highest p99 of the operations that completed in one second |
| max gap | the longest time in which no client had an acknowledgement in that class |
| slow seconds | seconds with a write or read error, or a p99 above 150 ms; the last one marks recovery |
| seconds with generator lag | seconds in which a shard's scheduling lag had a p99 above 50 ms. A shard that is behind prolongs a burst, so count recovery from the last one |
| generator | its own CPU use, and how late it sent requests. That lag is part of every latency. Above a p99 of 50 ms the servers saw less than the load (`summary.generator_lagged`): add cores or shards |
| servers | CPU and memory from each endpoint's `/metrics`. CPU per request includes the work for watches and any other load |
| sustained | write and read p99 within 150 ms, no error, no wrong answer, and a generator that did not lag |

Warm-up (`--warm-up`, 10 s) is checked but not measured. `--json FILE` writes the same figures under `summary.classes`,
for each endpoint's clients under `summary.groups`, and for each second under `summary.time_series`. A name that ends
in `.gz` is compressed; use that for long runs.

## The probe

A generator's own queueing and garbage collections add to the latency that it reports. Take latency from the probe,
a separate, lightly loaded process, on a core or a machine of its own:

```sh
tailrace bench probe --duration 30s --json probe.json
```

It opens one connection to each endpoint, and sends 200 puts, 200 linearizable reads and 200 stale reads a second in all
(`--write-rate`, `--read-rate`, `--stale-read-rate`) to 1,000 keys of 300 bytes below `/bench-probe/`. Arrivals, checks and failover
are those of the reference load. It prints `write`, `read` and `stale-read` in total (`summary.classes`) and for each
endpoint's connection (`summary.groups`). Each has a `worst_window`: the second with the most errors, and among those the highest p99.

`go run ./internal/dev/clientprobe --endpoints ...` sends the same rates through one `clientv3`, with 32 watch streams and 16 leases of 5 s, until it is interrupted.
It prints one line for each call and event. `--extensions` adds the [Go client](go-client.md#measurements).

## Failover

A client moves to another endpoint when its connection breaks, or when its endpoint answers no linearizable read
for `--hang-timeout` (2 s) while another does. It resumes its watches, renews its leases and retries its reads.
It returns to its own endpoint 5 to 15 s after that one recovers.

When a member stops gracefully, requests in flight complete. When a connection breaks, a write in flight becomes an error,
because its outcome is unknown. With `--request-ids` it is retried under the same ID.
etcd ignores the ID and may apply the write twice, which the checks report.

After any disconnection, the table repeats the main rows for clients of the endpoints that had none
(`summary.groups.undisturbed`). Their `watch` row still includes events whose write was delayed on another client.

## Checks

| Wrong answer | Condition |
|---|---|
| `corrupt-value` | a value does not match its checksum, which also covers its key |
| `wrong-key`, `wrong-count` | a key outside the requested range or out of order; a count that disagrees with the keys |
| `lost-key` | a preloaded key that is never deleted is absent |
| `revision-order` | a linearizable response is older than a revision seen before its request; a stale read goes back on one connection |
| `key-history` | two responses disagree on a key's version at one revision, as when a read misses an acknowledged write |
| `value-mismatch` | one key and revision have two values |
| `compare-and-swap` | two transactions replace one version, or one fails although its comparison holds |
| `lock-exclusion` | a lock changes holder while its holder's lease is valid |
| `watch-order` | an event repeats, goes back, or follows a progress notification that covers it |
| `watch-gap` | a watch passes a change that a write or another watch has shown, also across failover |
| `lease-lost` | a lease is gone within the TTL of an acknowledged grant or renewal |
| `hash-mismatch` | `HashKV` differs between endpoints at the end; those that do not answer are listed, not compared |

The checks use fixed-size tables of recent history, so they can miss a contradiction with a much older answer.
Each shard compares only the responses that it received.

## Several machines

Every shard takes the same flags, with totals for rates and counts, and its own `--shard i/n`.

```sh
tailrace bench preload --data-size 20GB --shard 0/4        # and 1/4, 2/4, 3/4; wait for all four
tailrace bench --data-size 20GB --scale 2 --duration 5m --memory-limit 16GB \
    --shard 0/4 --start-time 2027-03-01T12:00:00Z --json shard-0.json.gz
tailrace bench merge shard-*.json.gz --json merged.json
```

A shard whose setup ends after `--start-time` fails. Setup includes a few seconds in which the generator makes its heap
resident: as much as the run will allocate, up to 90% of `--memory-limit`. Shard 0 compacts, reads `/metrics` and compares hashes.
A shard times only the events of its own writes, so clock offsets do not enter any latency. They do shift one shard's
seconds against another's, and can shorten the merged max gap by the offset.

A shard needs one open file for each client, and receives about 1.1 KB for each read and each event, so the reference load
needs about 180 MB/s in total.

The generator has its own small gRPC client. At one member's share of 16x (162,000 requests and 224,000 events a second on
571 connections) it uses 5.8 to 6.6 cores of an AMD EPYC, or 36 to 41 µs for each request with its events, system calls and checks included.
A garbage collection delays its requests, and that shows as latency. It therefore collects only as `--memory-limit` (4 GB) requires,
and allocates about 60 MB/s at 1x over all shards. Give it what the machine can spare. `summary.generator_gc_seconds` lists the seconds affected.

## Authentication

```sh
export TAILRACE_PASSWORD=trial TAILRACE_USERS=4000
tailrace bench enable-auth        # once, on a cluster that is used for nothing else
tailrace bench --duration 1m
```

`enable-auth` creates `root` with that password, and the users `bench-0` to `bench-3999`, each with its own password and with
access to the keys that start with `/bench`. It skips what exists, so it can resume or add users. With `--password`, every other
subcommand authenticates: its clients take the users in turn, log in during setup, and log in again only when a member rejects
their token. Preload and the final checks use `root`.

## Services

`tailrace bench services` runs `--clients` (4,000) services on the stock `clientv3`, with its logins, retries and load balancing.
Each has its own client and, with enough `--users`, its own user. It grants a lease of `--lease-ttl` (15 s), keeps it alive, puts a key under
it and watches that key; then it is *registered*, and sends its share of 400 puts and 400 reads a second. It repeats a failed step
after about a second, and registers again after losing its lease. Members may stop and start meanwhile.

```sh
tailrace bench services --duration 2m                        # all start at once
tailrace bench services --duration 10m --start-spread 1m     # then restart members
```

| Figure | Meaning |
|---|---|
| registered, the last after | services that registered at least once, and the time from the start until the last did (`summary.services`) |
| lost leases | the client closed its keep-alive channel, or the key was deleted; the `lease` errors say which came first |
| refusals of logged-in clients | `too many requests` for any call or stream after `clientv3.New` returned, its hidden logins included |
| `register` | from a service's start until it is registered; its errors are the steps that were repeated |
| `login` | every `Authenticate` call; `clientv3` sends one for each new stream |

`clientv3` connects to every endpoint that it is given; `--endpoints-per-service` gives each service fewer. It leaves a member that
falls silent only with `--keepalive-time`. `--shard`, `--start-time` and `merge` work as for the reference load.

## Other scenarios

| Scenario | Arguments of `tailrace bench` |
|---|---|
| Writes alone | `--read-rate 0 --watches 0` |
| Reads alone | `--write-rate 0 --watches 0` |
| Watch events alone | `--read-rate 0 --write-rate 1000 --event-rate 500000` |
| A million watches | `--watches 1000000` |
| 10,000 watchers on one prefix | `--prefix /fan-out/ --keys 1000 --watches 10000 --single-prefix --read-rate 0 --write-rate 10` |
| Half of all clients reconnect at once | `--reconnect-at 20s --request-ids` |
| 40,000 leases, and 4,000 that expire in one second | `--leases 40000 --expire-at 30s` |
| Overload, then recovery | `--burst-at 20s --burst-duration 10s --burst-factor 4` |
| Other skews and sizes | `--skew 0`, `--skew 1.3`, `--value-size 10000` |
| Lock contention | `--locks 10 --lock-share 0.5` |

These subcommands are closed-loop. Each has its own prefix, so it can run beside the reference load.

| Subcommand | Default work | Rows |
|---|---|---|
| `sequential` | one client alternates puts and reads for 20 s | `write`, `read` |
| `large-values` | four clients do so with 1 MB values | `write`, `read` |
| `paging` | reads 2 million keys at one revision, 1,000 at a time | `range` for pages, `large` for the whole scan |
| `unlimited-ranges` | 100 clients each read 20,000 keys (20 MB) in one request | `large` |
| `delete-prefix` | deletes 1 million keys in one request | `large` |

Each preloads its keys first. To keep that out of another run's measurement, start it earlier with `--start-time`.

## Noisy clients

Each subcommand of `tailrace bench noisy` takes as much of one resource as it can for `--duration`, with one connection to each endpoint.
Run it beside the reference load and the probe. [Overload](overload.md#measuring) has the results.

| Subcommand | Work | `--concurrency` |
|---|---|---|
| `bulk-load` | Transactions of 127 new keys; `put` counts keys | 256 |
| `small-puts`, `many-reads` | Small calls | 10,000; 15,000 |
| `overwrites` | Puts of 1 MB to 16 keys | 16 |
| `unread-responses` | Reads of 1 MB whose responses it never takes | 300 |
| `descending-reads`, `sorted-reads` | The last key of a million, and the newest | 300 |
| `overlapping-watches` | Range watches that all get 50 puts a second | 50,000 |
| `lock-waiters`, `mutex-waiters` | Waiters on one lock, through the Lock service or `concurrency.Mutex` | 5,000 |

On the test bed, `--noisy none,bulk-load,small-puts+overwrites` measures each scale alone, beside one, and beside two. They start with the measurement,
on `--noisy-cores` (18-23), and have the same address as the probe.

## The test bed

One machine cannot carry the reference load for seven members. The test bed measures **one member's share of Nx** on a kernel network:

```sh
sudo go run ./internal/dev/testbed --scales 1,8
sudo go run ./internal/dev/testbed --member ./tailrace-previous,./tailrace --rounds 3 --scales 1,8 --output-dir results
```

It needs Linux, root, `ip`, util-linux, and by default 32 cores on which nothing else runs.

| Process | Cores | Work |
|---|---|---|
| The measured member | 0-7 | `tailrace serve` of each `--member` in turn, alone in a network namespace behind a veth pair with an MTU of 1,500 |
| The probe | 8 | `tailrace bench probe`, the source of every latency |
| The store | 9-11 | `tailrace store` in memory: 20-80 ms before the commit, and 1 unknown outcome in 1,000 |
| Six log-only members | 12-23 | This tree's log protocol, peer links and registry. They apply nothing, and create six sevenths of the writes and lease renewals themselves |
| The generator | 24-31 | `tailrace bench` with a seventh of the connections, watches, reads and writes. It checks every answer |

Each member gets a new cluster in each round, which its own `tailrace init` creates. The test bed preloads the data, runs 10 s of 4x
so that the member's heap is resident, and then measures each scale. It removes its processes, links, control groups and data when it ends
or is interrupted; after SIGKILL, `tailrace-testbed-*` remains in `--dir` and among the control groups.

For each scale it prints the probe's latencies, the mean time in each [stage](../../docs/monitoring.md#stages-of-a-request) beside the probe's mean,
each delivered rate with its share of the expected one, the store's request rates,
the member's CPU, stolen CPU, memory, disk traffic and backlog of log positions, and the other processes' CPU. The load is *sustained* if
the probe's write and read p99 are within 150 ms, reads and writes reach 95% of their rates, nothing fails, and the generator does not lag.
The exit status is 1 after a wrong answer or a failed setup.

| Flags | Default | Meaning |
|---|---|---|
| `--member`, `--tool` | a build of this tree | The binaries to measure, and the one for the store, the generator and the probe |
| `--scales`, `--duration`, `--warm-up`, `--rounds` | 1, 20 s, 5 s, 1 | The measurements |
| `--heap-warm-up-scale` | 4 | Lower it for a small member; 0 skips that load |
| `--feature-version` | each member's own | Runs all builds under the same rules and formats |
| `--store-latency`, `--store-latency-placement`, `--store-unknown-rate` | as above | See the [development store](development-store.md) |
| `--put-budget` | 250 | For all seven members |
| `--data-size`, `--value-size`, `--skew` | 1GB, 1000, 0.99 | For the generator and the log-only members |
| `--tls`, `--auth` | off | TLS between the clients and the member, and a user for each client. Peer links always use TLS |
| `--faults`, `--downtime` | none, 1 minute | Kills the member and times its start: `restart` and `wipe` after the scales, under the writes of 1x, and `wipe-after-preload`. A restore is compared with a raw download. The figures go to `recoveries.json` |
| `--preload-cores` | none | Preloads with the member on these cores and without caps, and then restarts it with cold caches |
| `--memory-limit`, `--disk-rate`, `--disk-iops` | none | Caps on the member, page cache included. They need cgroup v1, whose disk caps cover reads and the writes that the member syncs, but not the kernel's own write-back |
| `--member-cores`, `--probe-cores`, `--store-cores`, `--log-only-cores`, `--generator-cores` | as above | Lists such as `0-3,8` |
| `--init-flags`, `--member-flags`, `--load-flags` | | Further flags of `init`, the measured `serve` and the generator |
| `--dir` | the temporary directory | Holds the member's data, so it selects the disk |
| `--output-dir`, `--profile` | | Keeps logs, reports, the member's metrics before and after each measurement, `results.json`, and a CPU profile of this length |

For a long run, shorten the retention, because the store holds the log in memory:

```sh
sudo go run ./internal/dev/testbed --scales 8 --duration 10m --data-size 20GB \
    --init-flags '--history-retention 1m --recovery-window 0' --member-flags '--log-retention 1m --checkpoint-interval 1m'
```

[The results](member-capacity.md) have their own page. The network has no delay. The measured member writes every checkpoint. Log-only members never slow down
for it, so overload shows as a growing backlog. The same load can take half as much CPU again at another time: compare only runs that alternate.
