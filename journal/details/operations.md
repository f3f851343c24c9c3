# Operations

## Deploying

Run `tailrace init --store s3://BUCKET/PREFIX` once, on a bucket that exists, and then `tailrace serve` with the
same `--store` on each machine. Give each member a unique `--name` and its `--zone`.
To add a member, start it; to remove one, stop it. One running member is enough to serve. [Sizing](sizing.md) says how many a fleet needs.

Open TCP port 2380 between the members. Each listens there, or on a free port if that is taken, at the one address from which it reaches the store.
Set `--listen-peer-urls` if the others cannot reach that address, as with a store gateway on loopback, and add `--advertise-peer-urls` behind NAT.
Unlinked members still serve, but more slowly, and without their defence against a store that overwrites. `tailrace status` lists each missing link.

| Resource | A member needs |
|---|---|
| Memory | 8 GiB for full speed with 20 GB of data. A member [fits itself](../../docs/configuration.md#memory) to a smaller container, such as 512 MiB for 100 MB. |
| Open files | 1.4 for each client connection, plus 400 |
| Disk | The uncompressed size of the keys, values and history, plus the replaced files that a checkpoint upload retains, plus the [reserve](#shortages) |
| Store | S3, or a server with strongly consistent reads and lists and atomic `If-None-Match: *` PUTs (`--s3-endpoint`) |

| File | Purpose | How it was checked |
|---|---|---|
| `scripts/release vX.Y.Z`, in the source tree | Static archives for Linux and macOS, with `SHA256SUMS`, in `dist/vX.Y.Z/` | Run. Only the linux/amd64 binary was executed. |
| `Dockerfile`, in the source tree | An image with the binary and CA certificates | **Not built.** Its build command was run outside Docker. |
| `deploy/tailrace.service`, `deploy/tailrace.env` | A systemd unit (251 or later). Certificates go in `/etc/tailrace/tls/`. systemd copies them at each start, so a change needs a restart. | `systemd-analyze verify`, and a member with those variables. **Not run under systemd.** |
| `deploy/kubernetes.yaml` | A Deployment on `emptyDir`, spread over zones | Accepted by kube-apiserver 1.34 with strict validation, and a member ran with its arguments. **No pod was run.** |
| `deploy/prometheus-alerts.yaml` | Example alerts | Evaluated by Prometheus 2.42 against a member; only the two availability alerts were triggered. A test checks the metric names. |

On Kubernetes, members advertise their pod IPs. Issue the server certificate for the Service's name and point
clients at that name, without endpoint auto-sync. The [proxy](proxy.md) finds the pods itself, and accepts that certificate from them.

## Restarting

On SIGTERM a member fails `/readyz`, tells its clients to move, ends their streams with `Unavailable` and gives
the calls in flight 5 s to finish. A second signal ends it at once. Restart one member at a time, and wait for `/readyz` before the next. Clients
that know several endpoints then lose no request, watch event or lease.

[Upgrading](../../docs/upgrade.md) has the steps for a new release.

## Copies and duplicates

| What is duplicated | Result |
|---|---|
| The prefix, by a copy or by one-way replication | Members on the copy form a cluster of their own. Before two members exchange a message, each must find an object that the other has just written. Otherwise both log `refusing a peer`. Neither lists the other as a member. Different endpoints for one bucket pass. |
| A data directory, also that of a running member | Safe to start. One from a copy of the prefix, with writes that this log lacks, stops or is restored. |
| `--name`, as on machines from one image | The member that started later takes another member ID, and both log `another running member has the same --name`. If the earlier one was unreachable at the start, this takes two heartbeats (10 s under load, 60 s when idle), and the later one's clients reconnect. A replacement for a dead member keeps the ID. |

Members that have proved their prefix to each other, or to a common third, reconnect without the store.

## Status

`tailrace status --store s3://BUCKET/PREFIX` reads only the bucket, so it also works when every member is down.
`-w json` prints the same as JSON.

```
Cluster       2400b25937a3a7ba
Serving       1 in zone-a, 1 in zone-b, 1 in zone-c
Tail          1336
Retained log  1336 entries, 1.6 MiB, from position 1 (23s ago)
Recoverable   from 2027-01-07T13:29:53.120Z (23s ago), revision 1; the log and 2 checkpoints take 4.7 MiB: about $0.00 a month
Requests      157.8 PUT/s, 451.1 GET/s: about $2513 a month
Transfer      0.3 MB/s between zones: about $14 a month
Total         about $2527 a month, with storage

MEMBER    ZONE    STATE    REPORTED  POSITION  LAG  REVISION  WIN RATE     VERSION  CLIENT URLS
member-0  zone-a  serving  1s ago    1307      0    1905      32% of 1309  v0.4.0   http://127.0.0.1:31379
member-1  zone-b  serving  1s ago    1310      0    1910      34% of 1312  v0.4.0   http://127.0.0.1:31380
member-2  zone-c  serving  1s ago    1307      0    1905      34% of 1308  v0.4.0   http://127.0.0.1:31381

CHECKPOINT  POSITION  SIZE     VERIFIED
6           1098      1.5 MiB  4s ago
7           1301      1.6 MiB  1s ago
```

| Field | Meaning |
|---|---|
| State | `serving`, [`lagging`](overload.md#a-member-that-cannot-keep-up), `starting`, `restoring`, `blocked` by a missing object, `stopped`, or `silent` after 90 s without a report. A member reports every 5 s under load and every 30 s otherwise. |
| Quota, Churn, Prefix quota, Alarm | The use of the [quotas](limits.md) and the active alarms, from the newest report. |
| Recoverable | The start of the [recovery window](recovery.md#the-recovery-window), and the cost of storing the log and all checkpoints. Beyond 16,000 entries, the log's size is estimated from samples. |
| Gap | A committed entry that the log lacks, as in [`verify`](#verifying-the-bucket). A checkpoint with a missing chunk shows as `damaged`. |
| Stop | The report of a [member that stopped](#when-a-member-stops), with its position and the object at fault. |
| Slow | A member that lags, or is [much slower than the others](overload.md#a-slow-member). |
| Lag | Positions by which the member was behind when it reported, not counting the last 2 s. For a stopped or silent member, the distance to the tail. |
| Win rate | The share of the member's claims that won their position, since its start or last restore. With n racers, one in n is normal. |
| Requests | The live members' rates over about the last minute, at `--put-price` and `--get-price` (S3 Standard by default). |
| Transfer, Total | What members send to peers in other zones, at `--transfer-price`, and the sum with requests and storage. Clients' traffic is not included. |

## Verifying the bucket

`tailrace verify --store s3://BUCKET/PREFIX` reads the two newest checkpoints and the log above them. Of the
[recovery window](recovery.md#the-recovery-window) it reads the newest 20,000 entries and 4 GiB of checkpoints, and lists the rest. It writes nothing to the bucket.
It exits with status 1 if an object is missing or damaged that a restore from either of them needs, or if a member has reported a [stop](#when-a-member-stops). Members may run meanwhile.
If an object is [unreadable](storage.md#recovery), it ends with an error that names the object, as the other tools do within a few minutes. The fault may be transient, so run it again.
After 100 puts and the deletion of one entry, it prints:

```
Read 0 checkpoints and 99 log entries of cluster d9d908d3997aec07
  log/00000000000000000050 is missing or empty, but members/268b7c8082592d25 shows that position 100 is committed
The data is whole up to revision 50 (log position 49)
tailrace: the bucket is damaged. Keep every member's data directory. A running member repairs it with new checkpoints, for damaged content only after a member has read it, which a member with an empty directory does at its start; if none can start, put the objects back or run `tailrace restore --from-data-dir DIR --store NEW-URL`
```

To find the revision, it restores a checkpoint in `--work-dir`, which needs room for one database, and replays the log. `-w json` prints JSON.

## When a member stops

A member that finds the bucket [contradicting itself](storage.md#missing-and-changed-objects) stops answering, and names the object after
`the store contradicts itself`. Its data directory may be the last correct copy. **Do not wipe or reschedule any member** until `tailrace verify`
passes: on Kubernetes, deleting a pod deletes its `emptyDir`. Restarting the process is safe.

Unless `cluster.json` is at fault, the member also reports the stop under `stops/`, because the bucket alone may look whole. `verify` then fails, and while no member
serves, a member that is behind the reported position does not start. The report ends with the stop, or once other members have served for 5 to 10 minutes.

| Object and message | Cause | What to do |
|---|---|---|
| `log/…`, and `not serving until a running member has written a checkpoint` | An entry that the member needs was deleted or damaged | Nothing: it starts by itself after the repair. Remove the lifecycle rule, or whatever deleted the entry. |
| `log/…` is missing, empty or damaged, and the member exits | The same, and no other member runs | Start a member whose data directory is past the entry, or put the object back. If the message cites a `members/` record that you know to be wrong, delete the record. |
| `log/… is missing with all later entries` | The bucket was rolled back, or is an incomplete copy | Put the objects back and restart, or rebuild |
| `log/…` holds another entry, or has another checksum | The log was rewritten, or the store accepted two claims | Correct the store. Members may hold different histories: rebuild from the one to keep or, if others serve the one to keep, give this member an empty directory. |
| `selftest/…` | The store ignores create-only PUTs | Correct the store and restart, or rebuild on another store |
| `cluster.json` | The prefix was deleted, has expired or was initialised again | Put the objects back and restart, or rebuild. If that was intended, give the member an empty directory. |
| `stops/…` | Another member has stopped, and none serves | Follow that member's message, or delete the report to accept the data in the bucket |
| `checkpoints/verified/…` ends with another entry than the log, after `restore failed` | Objects from a copy of the prefix were copied into it | Delete that checkpoint, or put the original objects back. The member keeps trying. |
| `no usable checkpoint`, with a `retired/…` marker above the newest checkpoint | The marker is from a copy of the prefix, or from a member of a deleted cluster | Members delete such markers, unless one inside the log names segment 0 or has a neighbour. The prefix may then be a copy that lacks acknowledged writes: complete it, or delete the markers beyond the oldest checkpoint to accept it. The member keeps trying. |
| `the store cannot read the next log object` | The store fails the reads of an entry | Nothing, while a member that has applied it runs. Otherwise start one, or repair the object. |
| `cannot confirm the end of the log` | The store fails the reads of a member record or a manifest, and no member has served since it was written | Repair the object, or delete it to accept the log as it is. The member keeps trying. |
| `pins/…` | The member's pin was deleted, and the log truncated under it | Give the member an empty directory. Writes that it acknowledged since are only in the old one. |

To rebuild, stop all members and create a new cluster from the data directory of the most advanced one. Each member's exit message names
its position, also at a later start. `tailrace status` shows the positions while the bucket has their reports, and `restore` prints the revision that it read.

```sh
tailrace restore --from-data-dir /var/lib/tailrace --store s3://BUCKET/NEW-PREFIX
```

It changes nothing in the database, and the result is that of any [restore](#backup-and-restore). A member that stopped by itself or on SIGTERM has
stored all that it applied. One that was killed may lack its last 30 s, and the command then warns.

## Reading the log

`tailrace log --store s3://BUCKET/PREFIX [--from POSITION] [--count 20]` decodes entries, by default the last ones.
With `KEY [--prefix]`, `--since`, `--until` or `--by-user` it searches, by default the last hour, and shows the commands that may write those keys.
For revisions and for what took effect, use [`tailrace history`](recovery.md#history).

```
501  2027-01-07T13:30:16.536Z  claimant=d2c83beb6738761a  bytes=883
  batch d230229e75c8eda9/496
    Put "/bench/data/fa000000" (1406 bytes)
  barrier 2ca734cfb2d94133/494
```

An entry holds what was proposed. A command may have been refused when it was applied, and a batch that has
expired or occurs again is skipped. Keys are quoted and escaped. Values need `--show-values`. Password hashes
and the token key are never printed.

## Backup and restore

The bucket survives the loss of every member, and a recent [mistake can be undone](recovery.md) from it. For older states, and against the deletion of its objects, take backups:

```sh
etcdctl --endpoints HOST:2379 snapshot save backup.db
tailrace restore backup.db --store s3://BUCKET/NEW-PREFIX
```

A backup needs the `root` role and includes every write acknowledged before it began. The member streams it in
bounded memory while it serves. The file is compressed, versioned and ends in a SHA-256; `etcdutl` cannot read
it. It is not encrypted, and holds all values and password hashes.

`restore` creates a **new cluster** under an empty prefix. Stop the old members, and start members with the new
`--store` and empty data directories.

| | After a restore |
|---|---|
| Keys | Have their values, versions, leases, and create and mod revisions |
| Revision | 125,000 for each second since 2026, which is above all that the old cluster or an earlier restore issued, and below 10¹⁴ until 2051. `restore` refuses if the clocks of its host and the store differ by over a minute, or the source is ahead of that revision: correct the clocks, or give `--start-revision`. After a start above the clock's revision, give one to every later restore too. Older revisions count as compacted, so watchers get an error and list again instead of missing changes. |
| Leases | Have their IDs, and their full TTLs from when the first member serves |
| Users, roles, settings | Kept. The feature version is the newest, unless `--feature-version` is given. Tokens are invalid, so clients authenticate again. |
| Request IDs | A request that the backup includes does not apply again; its retry gets an error instead of the first response. UUIDv7s dated before the restore are refused, because the source may have applied them later. |
| History, alarms | Not kept |

`restore` builds the database in `--work-dir`, compares it with its source, uploads it, reads it back, and only
then activates the prefix. If it is interrupted before the upload, the prefix is still empty. After that, `serve`
refuses the prefix: [run `restore` again with another](migration.md#after-an-interrupted-import-or-restore).

| Keys of 1 KB, 2:1 compressible | File | Backup | Member's peak memory | Restore | Its peak memory |
|---|---|---|---|---|---|
| 1,000 | 0.5 MB | 0.02 s | 65 MiB | 0.1 s, and then it waits until 1 s has passed | 60 MiB |
| 1,000,000 | 509 MB | 6.1 s | 707 MiB | 9.6 s | 348 MiB |
| 20,000,000 | 10.2 GB | 175 s | 792 MiB | 236 s | 503 MiB |

These are single runs of `go test ./tests/operations -run - -bench Restore -benchtime 1x -keys N`, with
`--cache-mib 256`, no client load, files on tmpfs and a store without added latency, on a shared and overloaded
32-core AMD EPYC.

## Monitoring

`/readyz` passes while the member serves, reaches the store and gets its writes committed, and `/livez` while the process runs.
It fails once a write has waited 2.5 s with none committing, and so does `/health`. A member that writes through its peers passes both.
`--listen-metrics-urls` serves them and `/metrics` on a port of their own. `--log-format json` gives structured
logs, and `--enable-pprof` serves profiles. `deploy/` has a Grafana dashboard and alerts for Prometheus.

etcd's standard alerts find `etcd_server_has_leader` (the store is reachable), `etcd_mvcc_db_total_size_in_bytes` and `etcd_server_quota_backend_bytes` (the quota),
`etcd_server_proposals_failed_total`, and `etcd_disk_wal_fsync_duration_seconds` (a PUT of a log entry, so far slower than a disk). Leader changes, peer round trips and
backend commits have no meaning here, and neither has the alert on a quorum of members. Each metric has a help text; these matter most:

| Metrics | Show |
|---|---|
| `tailrace_ready`, `tailrace_store_reachable` | Whether the member can serve |
| `tailrace_log_write_stall_seconds`, `tailrace_store_puts_failing` | How long no write has committed, and whether the store fails this member's own PUTs |
| `grpc_server_handled_total`, `grpc_server_handling_seconds` | Client calls and their latency, under etcd's names |
| `tailrace_login_hashes_total` | [Logins](security.md#logins) that needed a password hash |
| `tailrace_store_request_duration_seconds` | Store requests, by operation and outcome |
| `tailrace_log_committed_position`, `tailrace_log_applied_position`, `tailrace_log_lag_seconds` | Apply lag |
| `tailrace_admission_waiting_calls`, `tailrace_admission_refused_total` | [Overload](overload.md), by resource |
| `tailrace_log_claims_total`, `tailrace_log_wins_total`, `tailrace_log_unknown_outcomes_total` | Races |
| `tailrace_log_group_members`, `tailrace_live_members`, `tailrace_peer_sent_bytes_total`, `tailrace_peer_dropped_messages_total` | Peer links |
| `tailrace_log_is_follower`, `tailrace_log_followers`, `tailrace_log_parent_changes_total`, `tailrace_peer_cross_zone_bytes_total` | [Roles in a large cluster](architecture.md#more-than-seven-members) |
| `tailrace_checkpoint_position`, `tailrace_checkpoint_damaged`, `tailrace_restores_total` | Checkpoints and restores |
| `tailrace_feature_version`, `tailrace_max_feature_version` | An unfinished [upgrade](../../docs/upgrade.md) |
| `tailrace_used_bytes`, `tailrace_quota_bytes`, `tailrace_history_bytes`, `tailrace_alarms` | The quota |
| `tailrace_disk_used_bytes`, `tailrace_disk_available_bytes`, `tailrace_disk_short` | The local disk |
| `tailrace_memory_request_bytes`, `tailrace_memory_response_bytes`, `tailrace_client_calls_reset_total`, `tailrace_client_connections_evicted_total` | [Shortages](#shortages) |

Metrics of the state and the log are absent while a member downloads a checkpoint.

## Shortages

| Short of | Reaction |
|---|---|
| Memory for one connection | A connection may hold half as much as is still free, and always 16 KiB; the connections of one host together, seven times as much as is free. Above that its reads wait, its requests get `too many requests`, and its new streams and watches `Unavailable`. Renewals and releases have [a reserve](overload.md#renewals-and-releases). Calls that stall for 30 s are reset. |
| Memory for all connections | Once half of the memory for requests or responses is used, or a read waits for it, a call that holds some and moves less than its part of 128 KiB/s for 2 s is reset. etcd's clients resume a watch after that. `RangeStream` and `Snapshot` calls share half of the memory for responses, and wait for it. Responses above 2 MiB leave an eighth of it to smaller ones. |
| Connections | The limit follows the memory budget and the limit on open files (2,838 of 4,096), and is logged at the start. A new connection replaces one of the host that has the most: unused first, then idle, and a busy one only for another host. Otherwise it is closed. |
| Disk, on some members | Such a member fails `/readyz`, `/health` and the gRPC health check, and keeps applying the log. Below half of the reserve it answers puts, lease grants and writes with a request ID that return keys with `Unavailable`. |
| Disk, on every serving member | The members log a NOSPACE alarm with member ID `6469736b` (hexadecimal) and pass `/readyz`. Puts and lease grants fail with `database space exceeded`; reads, deletes and renewals go on. Unless `--auto-compaction=false`, an alarm that lasts 1-2 s (10 s if a silent member last reported space) compacts all history older than a second, whatever `--history-retention` says. The alarm ends once one member has space. Stored responses, and the [history that retries need](request-cost.md#work-outside-apply), are freed only after their 10 minutes. |
| Anything that fails the database: `ENOSPC`, `EDQUOT`, `EMFILE`, `ENFILE`, `ENOMEM` | The member stops serving, keeps its database, and opens it again after 0.2 s, doubling up to 30 s. On a full disk it logs `needed_size_mib`. |

A disk is short below a reserve of 512 MiB plus an eighth of the database, but at most a quarter of the file system. The
shortage ends a quarter above that. Meanwhile the data directory has a file `ballast`, which the member deletes to open a
database on a full disk. A `--history-size` that fits the disks avoids the alarm.
