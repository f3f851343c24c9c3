# Notes of releases 0.1 to 0.3

## 0.3.0

This release only fixes bugs. `journal/bugs/` in the source tree has each cause and test.

### Upgrading

1. **On MinIO, SeaweedFS or versitygw, mount the store's data with [`sync,dirsync`](../docs/stores.md).** Otherwise its power loss loses acknowledged writes, in every release.
2. Check that your clients send none of the requests that are [now refused](#now-refused). An issuer of [outside JWTs](../docs/security.md#outside-tokens) should set `iat`, and the real auth `revision` or none.
3. [Upgrade](../docs/upgrade.md) the members one at a time, from 0.2 or 0.1.2. From 0.1.2, the notes of [0.2.0](#020) apply too.
   Give an empty data directory to a member that has been down for longer than the recovery window, unless the bucket was rolled back. It otherwise keeps its old database, even if its disk is then short.
4. Run `tailrace settings --feature-version 4`, which [some fixes](#from-feature-version-4) need and which cannot be undone. **Until then, each write with a token takes one more round trip to the store**, and `rotate-keys` takes 62 s with authentication on, which a proxy of 0.2 does not wait for.
   The raise revokes permissions with an empty key, which only an import by 0.1.0 stored: grant an explicit range first.
5. Upgrade proxies and programs that use the Go client: most of [their fixes](#go-client-proxy-and-library) are in them. Give their first call a deadline above 2 s, for which it waits if half of the endpoints are silent.
6. Load `deploy/prometheus-alerts.yaml` again. `TailraceRequestsFail` now includes calls that end after their deadline.

**Writes and default reads are [slower](../docs/performance.md)**: a write by about 15 ms on a store at 20-80 ms. Each claim also waits for a concurrent [GET of `cluster.json`](details/storage.md#checks-of-the-store), and writes fail while that object cannot be read.
A member that hears none of the others adds a round trip to each write on a quiet log, and a group that lacks a member to its first write after a quiet second. Calls start to fail once store requests take more than about 2 s, and all fail above 3 s.

### Now refused

| Request | When |
|---|---|
| Any, with an outside JWT | Its `revision` or `iat` precedes its user's creation or last password change. With neither claim: once the password has been changed, or the user deleted and added again. Changes below feature version 4 show only in `revision`. One made while the store's date is ahead refuses every `iat` before that date. |
| Lease calls; AuthStatus | The client certificate names no user; the token is invalid |
| LeaseGrant | The [smallest member's memory](details/limits.md#leases-request-ids-and-stored-responses) is full of leases: 638,976 in 1 GiB, and an eighth less for TTLs above 10 minutes. From feature version 4, also when leases take 4 times the free quota. |
| A write | Its response would exceed the member's limit. It used to apply, and then fail. One that has waited for 30 s times out, or gets `too many requests` if it returns keys and waited for its connection's unsent responses. |
| A new user, role or permission | They take half of the member's memory for responses |
| `top`, the default MemberList, Defragment, MoveLeader | Authentication is on, and the store is unreachable |
| Txn | It has more operations than the member has memory for: about 160,000 in 1 GiB. It puts a key with `ignore_value` or `ignore_lease` after an unbounded deletion of it. From feature version 4, it exceeds a prefix quota by more than its last put. |
| A put without a user | From feature version 4, its connection or host [holds too much history](details/limits.md#churn-under-the-clusters-quota) |
| A write with a request ID | The ID is a UUIDv7 between two bytes other than braces. The ID was used with another password. The write returns keys, and the member's disk is almost full. Below feature version 3, the ID is a UUIDv7 from a jump of the store's date. |
| The same, from feature version 4 | A quota, or a limit on leases or sizes, has refused that ID: **send the write under a new one afterwards.** IDs that are not UUIDv7 take half of the quota. A Txn has more than 128 operations, and stored responses take a quarter of the quota, or 8 MiB in an alarm. |
| Lock, Campaign | Its [request ID](details/locks.md#request-ids) is that of another call, or of a released one. Such calls take seven eighths of the connection's streams. |
| `serve` | The store mishandles `start-after`, which `check-store` reports too. `--client-crl-file` has an incomplete list, or text other than `#` comments after its last PEM block. The existing leases do not fit in memory. |
| `init`, `import`, `restore` | The prefix is inside another cluster's directories |
| `restore` | `--feature-version` is below the source's. Without `--accept-gap`, the source has a stop report, a hole below later entries or [other evidence of a gap](details/recovery.md#from-a-replica). After a crash, that flag restores the cluster's own bucket without loss. |
| `--at`, `--until` | A jump of the store's date has made the time ambiguous |
| `import --endpoints`; `export` | The source's leases, users or roles changed meanwhile; its leases did |
| Tools with `--endpoints` | The endpoints reach two clusters |

### Log and object stores

- A paused member no longer loses acknowledged writes on SeaweedFS and MinIO, where the collector missed pins. On SeaweedFS this needs all members upgraded.
- No write is acknowledged after the deletion of the prefix, after a status 200 without the object, or after damage in transit. PUTs carry `Content-MD5`.
- Members no longer serve without lost entries after an outdated survey of the log, a partial repair, or another member's stop report.
- A restore after a truncation keeps the old databases in [`unconfirmed/`](details/storage.md#data-directory) while the disk has room. Exit messages name the data directory's position.
- Members recover from a damaged local database, an unusable checkpoint, an isolated stray `retired/` marker, rejected temporary credentials and silently dropped connections.
- Frequent restarts or wipes no longer prevent checkpoints. Uploads can then [exceed `--checkpoint-upload-rate`](details/storage.md#checkpoints).
- A distant follower replaces a core that has lost the store, a replay no longer floods a slow link, and one gateway's wrong `Date` no longer fails other members' writes.
- Replicated member records no longer stop a member that serves on a copy of the prefix.
- A paused or lagging member whose pin the collector missed no longer applies an entry that a late PUT created. This needs a `--log-retention` of 10 s or more, and all members upgraded. A replay now reads retirement markers.
- Members restore or write checkpoints past an object that the store keeps failing to read, and tools name it. An entry that MinIO cannot delete no longer blocks truncation.
- One empty listing, damaged download or stray marker no longer deletes the recovery window, or hides a stop report or a member.
- Members that were paused together heed a record of deleted entries. Member records gain three fields, which earlier releases ignore.
- One member rereads up to 64 MiB of the two newest checkpoints every 5 minutes, and replaces a damaged one.
- A member never deletes a diverged database. Without room for two, it waits after a hash mismatch until the operator moves the directory that its log names.
- A start detects a database from a copy of the prefix. A failed `stat` no longer ends a member or deletes a database.
- Members no longer repeat slow listings of a long log. Followers recover sooner from store errors and from a change of the core.
- Writes of 24 members without peer links no longer time out. Processes with one member name share the PUT budget, though five or more can exceed it.
- A member that read entries without peer links checks the prefix before it passes them on. After a pause or an outage, it reads the records of known members even if a listing omits them.
- If its GETs average less than 15 ms, a member reads a position before its first claim after a quiet second. That write takes another round trip, and is less likely to overwrite an entry after a failed disk read of MinIO.
- Retirement markers hold the checksums of truncated entries. A member that they contradict, as after a rollback of the bucket, keeps its database in `diverged/`, even on a full disk. **`retired/` grows by 4 bytes for each entry, and a truncation takes up to one GET for each.**
- A restore without room verifies the checkpoint before it deletes `unconfirmed/`.
- A raise of the feature version no longer passes a running member of an older release after the store's date has stepped. It counts such a member until its record has been seen unchanged for 90 s. MemberList keeps running members after a step.
- Processes with one member name and no peer links keep the GET budget.
- A member that returns behind a truncation by 0.2 or earlier keeps its old database in `diverged/`. **Without room for two databases it waits**, and names the space that it needs, until `state/` is moved or deleted. With little more room, it fails `/readyz` until `diverged/` is deleted.
- A retirement marker whose PUT the store keeps rejecting no longer stalls the truncation; its segment stays in the bucket. A member record whose GET is denied or hangs no longer stops the cluster.
- An object whose responses keep ending at one offset, as after a flipped bit on MinIO or SeaweedFS, counts as unreadable: a restore uses the older checkpoint, and `verify` ends. A cut response without a length no longer counts as a damaged object.

### Writes, locks and watches

- A transaction of more than 384 operations no longer applies twice when its member stops, and neither does a request ID after a date jump and a restore.
- Lock and Campaign honour the [request ID](details/locks.md#request-ids), work with a wrong clock or date, and leave no key after many failed calls or a password change. Proclaim keeps the key's lease.
- A refused JSON call over HTTP/2 no longer gets status 200. The gateway applies `Grpc-Timeout` in an outage, and no longer cuts a large response to a steady reader.
- A range comparison is answered while a queue under it is consumed, and a progress request for a watch from the next revision.
- A retry gets its first response after `--max-request-bytes` or `--max-txn-ops` was lowered. Below feature version 3, so does that of a DeleteRange or a simple Txn with a response above 2 MiB.
- A member that restores withdraws the keys of the Lock and Campaign calls that the restore ended.
- Writes no longer time out in bursts after the store's date steps back and a member restarts. A restart during a step of the date no longer ages history and responses repeatedly, or lets a request ID that was evicted below feature version 3 apply again.

### Leases

- Renewed [leases](../docs/leases-and-locks.md) no longer expire because of puts, waiting Lock calls, CPU overload, a draining or lagging member, the logins after a restart, or another lease's denied renewal.
- Unlock, Resign, LeaseRevoke and logins have [a reserve](details/overload.md#renewals-and-releases) in overload. Keep-alive streams, also those of clients with passwords, leave a member that cannot write. New gRPC connections to it may wait 0.8 s meanwhile.
- The start of an outage no longer counts toward a TTL, and restarts and costly writes delay an expiry less. Logins that queue after a restart can delay it by up to 2 minutes.
- `LeaseTimeToLive` no longer reports too much after a pause, or after most wrong dates of the store.
- Leases outlast gRPC's reconnect backoff after a downtime of all members. **Abandoned leases and their locks then expire later by that downtime, up to 144 s.**
- Logins after a store outage, and an outage that follows slow store calls, no longer expire renewed leases. Frequent restarts no longer keep abandoned short leases from expiring.
- While two or more members, and at least half of those running, [lag without peer links](details/leases.md#while-members-lag), expiries wait for up to a minute, so that their clients can still renew. **Without peer links, a slow store alone can cause that delay.**
- The reconnect period includes the replay of the log, and survives a renewal that commits only at the restart.
- Members whose writes stall count as lagging, also in `tailrace status`. A lagging minority that is linked only within itself leaves service.

### Access

- An old token no longer writes through a lagging member after `rotate-keys`, or after authentication is disabled and enabled.
- After `auth disable`, remote clients and the callers of a proxy with `--cert` lose access at once, on open streams too.
- An outside JWT ends with its user's deletion or password change, and a backup in progress with its caller's access.
- A truncated `--client-crl-file` admits no revoked certificate. [Lifting revocations](../docs/security.md#tls) with fewer lists needs a restart. The slow-request log quotes no invalid JSON value.
- `rotate-keys`, clock skew and a member's long pause no longer end watches of `clientv3` with `invalid auth token`, and a lagging member no longer denies a stale read after a grant.
- Watch streams of `clientv3` log in again at the first write after `rotate-keys`. A fixed expired token of a replaced key is refused 3 s later.
- An idle watch of `clientv3` seldom ends as compacted when `rotate-keys`, a loss of other read access or a proxy without members ends its stream. **It gets one progress notification instead, also without `WithProgressNotify`, so callers must accept a response without events.**
- A certificate chain or CA bundle with an incomplete PEM block no longer replaces the one in use.

### Memory and quotas

- Failed large writes, leaked leases, nested transactions, `Observe` streams, canceled gzip streams, health watches and a stalled disk no longer exhaust a member's memory.
- Concurrent `Leader` calls and sorted range streams no longer deadlock range reads, and streams no longer block small reads.
- Stored responses no longer fill the disk, and NOSPACE lifts on an idle cluster.
- A slow connection's watch streams no longer take all memory for responses, its writes seldom do, and a large gRPC read no longer waits for one slow client.
- Unsent responses of 32 to 64 KiB, and transactions of very many operations in apply and replay, stay within the memory budget.
- One short disk and an outage of the store's writes no longer compact the history. The disk alarm's compaction frees space on an idle log too.

### Go client, proxy and library

- A lock no longer gets two holders when the Go client calls through the proxy and a member pauses.
- A write whose other attempt may have applied ends with `ErrTimeout`, not with a refusal. Grant, Revoke, Alarm and writes with an empty request ID no longer apply twice.
- Calls go to [one cluster](details/go-client.md#choice-of-the-cluster), not to another that has taken a dead member's address.
- A token in use through the proxy stays valid on every member, and stale reads no longer go back after a partly read `RangeStream`.
- Streams leave a failed member also after `Sync` or a long outage. Watches survive more pauses, compactions and slow links.
- The proxy [ends a stream](details/proxy.md#behaviour) that cannot resume, or that has had no member for 5 s, which Patroni needs. It accepts gzip, and members with the certificate of a Kubernetes Service.
- The library refuses a second member on one data directory under any path, and `Run` returns nil at its context's deadline.
- With members of 0.3, idle watches survive most moves right after a compaction. A `WithRequireLeader` watch or `KeepAlive` survives one member's loss of the store.
- The first attempt of a call goes on beside its retries, so a slow store fails no call that a direct connection to that member would complete.
- The proxy answers `too many requests` once one connection has about 5,000 calls that have waited for 2 s, instead of growing without a bound. It sends no watch the history from below its last compaction.
- An expired token no longer prevents the Go client's failover, hides a proxy's cluster, or fails every write on a slow store.
- An idle Go client's renewals leave a silent zone in one move. It asks every member before it ends a call with `no leader`.
- The Go client's idle watches survive a move between proxies, and its waiting Lock calls a proxy's pause. On a proxy that stays silent, those fail after about 32 s.
- `clientv3` no longer repeats a Grant, Revoke or Alarm after the proxy's timeout of 30 s. The proxy ends an `Observe` stream that is over 1 MiB behind and unread for 1 s.
- A Go client with several proxies as endpoints moves its waiting Lock and Campaign calls between them.
- Hedges and retries wait while a large response arrives, so it times out less often on a slow client link. A member that pauses or slows within a response delays that call, which can then miss a short deadline.
- `RangeStream` and `Observe` no longer end because a busy link delays the probes. On a paused member they end about 5 s later.
- One caller's unread `RangeStream` calls no longer stall those of a proxy's other callers; they end with `Unavailable` once another caller waits.
- Without a member, the proxy ends calls with `hasleader` after 5 s, and `RangeStream` and `Snapshot` without a deadline after 30 s.
- One compacted watch no longer ends the other watches of a `clientv3` stream through the proxy. The library's `Stop` closes its connections to the store.
- The Go client's Lock calls can fail over even if the first probe of their endpoint timed out.

### Backup, recovery and migration

- A leftover `import` or `restore` no longer overwrites or deletes another cluster. It [reserves its prefix](../docs/migration.md#after-an-interrupted-import-or-restore), at which members of 0.2 exit instead of waiting.
- `restore --from` and `verify` no longer trust an empty listing, or ignore evidence of lost entries. `verify` also reads the newest 20,000 entries and 4 GiB of checkpoints of the recovery window.
- Imports read only from a current etcd member, and `restore --revision N` has the users, roles and settings from just before N+1.
- A resumed checkpoint, or a wrong date of the store, no longer shortens the recovery window. Successive restores start in order in more cases.
- `revert` applies each write once and fits the cluster's limits. `export` keeps the order of all leased keys, and takes longer for many of them. Both write values above 2 MiB.
- `history` and `log` no longer omit changes silently. `log KEY` shows revocations and expiries, and `log --from` is always decimal.
- A cut-off server or many leases no longer block `history`, `export` or a cut-over. `restore` reads a read-only data directory.
- Tools exit once a store request has failed for 10 minutes; they used to retry until interrupted. `import` and `export` start with the endpoints that answer, and `log` continues past a truncation.
- `rotate-keys` replaces `cluster.json` with `If-Match` where the store has it. Backups carry the request IDs of clocks that were ahead, so a restore no longer refuses all others.
- `revert` no longer destroys keys if one endpoint belongs to another cluster, or fails if one has lost the store. With an endpoint that is down, tools start 2 s later.
- `export` logs in once instead of for each stream, and outlasts its token.
- `restore --from-data-dir` skips a replaced database that had diverged.
- `import` and `export` log in to etcd 3.4 again after their token has ended. An import notices changes of its users and roles, which takes another snapshot.
- A tool, except `import --follow`, ends once a call to its endpoints has had no answer for 10 minutes.

### From feature version 4

- Apply checks a token's key, so queued writes and renewals end with `rotate-keys` and `auth disable`. Users have the date of their last password change, for outside JWTs.
- A retry gets its first response after a NOSPACE alarm, or after another user has attached a key to its lease. A refusal by a quota is remembered under its request ID, [within a limit](details/limits.md#leases-request-ids-and-stored-responses).
- Large stored responses count toward `--quota`. Leases, request IDs and anonymous churn cannot fill it, and a full prefix quota compacts old history at once.
- A write's wait on its member counts toward [its 30 s](../docs/guarantees.md#writes), and a late hedge of a grant no longer renews its lease.
- Small deletions, LeaseRevoke and expiries do not wait for other clients' costly writes. A keys-only range in a write has leases.
- A late retry of a refused write under an ID that is not a UUIDv7 gets `FailedPrecondition`, not `AlreadyExists`.
- Request IDs of 32 hexadecimal digits, such as MD5 digests, are seldom taken for a UUIDv7. One in 64 used to be refused.
- An outage no longer shortens `--history-retention`. `LeaseTimeToLive` of a restored lease counts from when the first member serves.
- A jump of the store's date that undoes a correction no longer ages history or stored responses, nor does history age while the log's time stands still. After each correction, one idle period may not count toward the retention.
- A correction to a date up to 80 minutes before the raise from feature version 2 no longer lets an evicted request ID apply again. If the log's date was 20 to 80 minutes ahead at that raise or at a restore, UUIDv7 IDs are refused for up to 70 minutes instead of 10.

[Storage](details/storage.md#formats) lists the new formats.

## 0.2.0

[Upgrade](../docs/upgrade.md) the members one at a time. Then run `tailrace settings --feature-version 3`, which many
of the fixes need and which cannot be undone.

### Fixes

- [Leases](../docs/leases-and-locks.md):
  - A renewed lease survives a store that refuses writes but answers reads, and a member that cannot write sends its keep-alive clients to the others.
  - Repeated keep-alives share one command, so an outage with 400,000 leases no longer overloads the cluster afterwards.
  - `LeaseTimeToLive` never reports more than a lease has left.
  - Short stalls of the store no longer postpone an expiry without bound.
  - Mass expiry takes linear time. From feature version 3, the lease clock no longer rewrites the renewed leases.
- [Logins](../docs/security.md#logins):
  - The loss of a member, or the start of many services, no longer expires the leases of clients with passwords. From feature version 3, a repeated login needs no hash.
  - Waiting logins no longer count toward `--max-inflight-requests` of other calls, and none is hashed too late for its deadline.
  - An unknown user, a user without a password and a wrong password get the same error after the same work. A `hashedPassword` with a bcrypt cost above 16 is refused.
- From feature version 3, a change to users or roles takes the same time for any number of them, and a user can hold at most 4,096 roles.
- [Locks](../docs/leases-and-locks.md#locks-and-elections):
  - From feature version 3, a Lock or Campaign that fails no longer leaves its caller as the owner.
  - A `concurrency.Mutex` attempt whose deadline is too near for a write times out without effect (`--lock-deadline-percentile`).
  - A hand-off costs the same for any number of waiters, and a waiter whose lease ends is told at once.
- A wiped checkpoint author cancels its upload at once, and the other members no longer wait 5 minutes for it.
- [One member](../docs/performance.md) replays a bulk load in two thirds of the time, and a member on 2 cores or a slow disk no longer stalls behind its
  compactions or the warm-up of its caches. The heap uses huge pages, and large JSON responses take half of the CPU time.
- A stale read at a revision that its member lacks waits for a barrier instead of failing with `future revision`, so STM no longer aborts.
- A deletion with `prev_kv`, `ignore_value` puts of large values, or a highly compressible log no longer exhausts the members' memory, at any feature version.
- From feature version 3, [the cost of a write is bounded](../docs/limits.md#the-cost-of-a-write). A transaction that examines more than 131,072 keys in apply, or
  copies or compares more than 16 MiB, is refused unless `settings --max-command-keys` or `--max-command-size` is raised.
  A retry under a request ID also gets a response of more than 2 MiB.
- From feature version 3, a new key or user name of more than 8 KiB is refused, because long keys slow down all reads. Existing keys stay usable.
  If you create longer ones, add `--max-key-size` to the `settings` command that raises the version.
- A [missing log entry](details/storage.md#checks-of-the-store) is no longer taken for the end of the log, or filled. From feature version 3, entries have
  format version 2 and name their predecessor, which also protects the last 63 positions.
- Members stop when the store no longer enforces create-only PUTs, and test that periodically. Bucket versioning is [not safe on every store](details/storage.md#unsafe-bucket-settings).
- `/readyz`, `/health` and `tailrace_store_reachable` fail while the store refuses writes but answers reads, and the member logs the store's error.
- A member keeps to [one memory budget](../docs/configuration.md#memory), `--memory-mib`, which follows the cgroup or the machine. Request metadata,
  partial requests, unread responses and watches no longer exhaust it, and a client that does not read no longer blocks the others.
  Below 8 GiB the default of `--cache-mib` is smaller. The largest response follows the budget: 442 MiB in 8 GiB. JSON requests may have 16 KiB of headers.
- [Shortages](details/operations.md#shortages) of file descriptors, memory or disk space no longer delete the database, and restores back off. Connections are
  limited. A member that is short of disk goes unready; if all are, they raise a NOSPACE alarm, compact and recover.
- A member no longer sets HTTP/2's stream limit to 0 in overload, which failed calls behind a proxy.
- Temporary AWS credentials that the store rejects as expired are refreshed, and a failed refresh is logged.
- Releases are built with Go 1.26.12 and golang.org/x/net v0.65.0, which fix known advisories.
- Long reads stop when their client cancels, and share a quarter of the processors with streams and snapshots. `HashKV` calls take turns.
- A member on a copy or replica of the prefix no longer joins the original: [peers prove their prefix](details/operations.md#copies-and-duplicates).
  From feature version 3, members of 0.1.2 are refused as peers.
- Any copy of a data directory is safe to start. A start no longer releases the pins of the previous process, so each crash leaves about two segments of empty objects.
- A jump of the store's date no longer [refuses writes for good](details/storage.md#time). A cluster in that state recovers at feature version 3.
- A process that is restored from a memory snapshot applies the stored entries, and pins its part of the log again.
- From feature version 3, revoking a lease takes the same short time for any number of keys.
- A flood of `/metrics` requests, or JSON watches that are never read, no longer exhaust a member's memory.
- From feature version 3, [one client's churn](details/limits.md#churn-under-the-clusters-quota) no longer fills the quota and blocks all writers. Its own puts fail from about 90%.
- With authentication, a watch of `clientv3` no longer ends when it resumes during a store outage or on a stopping member. Such a login now fails with a plain `Unavailable`.
- Two members with one `--name` work as two members, and both warn.
- `settings --feature-version` refuses a version that a live member lacks.
- Truncation keeps pace with small segments, and neither it, a start, nor the reading of member records slows down with the number of dead members.

### Performance

- With [more than seven members](../docs/architecture.md#more-than-seven-members), seven race and the others follow them. 63 members send a tenth as much between zones,
  and no longer read all of each other's records. A follower's writes take two more network hops. See [Sizing](../docs/sizing.md).
- Watchers that resume on the same range share one read of the history: 6,000 of them [catch up](details/request-cost.md#measuring) in about 1 s instead of 29 s.
- Snapshots, a lock on a large prefix, and writes that scan recently deleted or compacted keys no longer delay other clients by seconds.
- Ranges of up to 128 keys are answered from memory, and storage, reads and watches take 10-20% less CPU time with 20 million keys in the page cache. A replay takes 17-29% less time.
- The response to a write no longer waits behind watch events, and that to a read only on busy processors. A busy cluster sends about 235 PUTs and 835 GETs a second instead of 225 and 740, which adds $230 a month.
- A member no longer paces its disk writes or prefetches values for waiting reads. It reads input in batches only while half of its processors are in use.
  Stale reads are faster.
- `tailrace_request_stage_seconds` shows [where a request spends its time](../docs/monitoring.md#stages-of-a-request).
- [One faulty member or link](../docs/architecture.md#a-write) no longer slows the others: members forward messages around a cut link, stop waiting for a
  late peer, and ignore the 503s of a single member.
- [Groups that cannot hear each other](details/architecture.md#groups-that-cannot-hear-each-other) take turns once all their members are upgraded. Faults raise the request rates to at most 1.5 times the budget.
- A store that answers within 9 ms gets one racer for each position, and twice as many positions.
- Busy members [share and aim their read probes](../docs/architecture.md#a-read). On the test bed, default reads at 1x take 35 / 55 ms (p50 / p99) instead of 45 / 70-76.

### Recovery

- The bucket keeps a [recovery window](../docs/backup-and-restore.md), 24 hours for new clusters, and deleted values stay in it for that long. An existing cluster keeps its
  retention until `tailrace settings --recovery-window 24h`, which needs feature version 3. `tailrace status` shows the oldest recoverable time and the storage cost.
- `tailrace history` lists who changed a key or a prefix, and `tailrace revert` puts it back. From feature version 3, the log records each write's client address.
- `tailrace restore --from URL [--at TIME | --revision N]` creates a cluster from a running cluster's bucket, or from a replica.
- `tailrace log` reads in parallel, and filters by key, time and user.
- A member that falls far behind while it runs restores a checkpoint if that is faster than a replay.
- A member that finds the bucket contradicting itself stops, names the object and keeps its data directory, also across restarts.
  It reports the stop in the bucket, so `tailrace verify` fails and an empty member does not serve in its place.
  See [when a member stops](details/operations.md#when-a-member-stops).
- A running member repairs deleted entries and checkpoint chunks with new checkpoints, and a member that needs them waits.
- A restore keeps the old database until the member serves again, if the disk has room for both.
- A data directory from a copy of the prefix is not served, and neither is such a checkpoint from feature version 3.
- A member stops when its prefix is deleted or initialised again, and its last entries no longer stop the new cluster.
- `tailrace verify` checks the bucket, `tailrace status` shows gaps, and `tailrace restore --from-data-dir` rebuilds a cluster from a member's disk.
- `restore` and `import --ignore-later-writes` start below revision 10¹⁴, which clients such as lua-resty-etcd need.

### Overload

- [Heavy clients](details/overload.md#heavy-clients) are slowed so that the others keep their latency, with one share of the writes over all members. A bulk load
  beside other clients is therefore several times slower than in 0.1.2. A descending read with a limit takes logarithmic time. `tailrace bench noisy` has the scenarios.
- In [overload](../docs/limits.md#overload), calls wait for up to 4 s before they are refused, so a burst causes no `too many requests`. If most connections overload a member, it refuses reads promptly. Users, or hosts without one, get equal shares by cost.
- Lock puts and lease grants count as writes, and the writes of a bulk loader no longer queue in front of lease renewals. TLS handshakes and new watches are paced.
- The default of `--max-inflight-requests` rises with the memory budget. Stale reads have a limit of their own, so they work through an outage of the store, in which `/health` now fails at once.
- A member that cannot keep up with the log, as with a stalled disk, logs why, goes unready and sends its clients to the others, if at least as many members keep up. `tailrace status` names slow members.

### Go client and proxy

- [`tailrace proxy`](../docs/clients.md#the-proxy) hides dead and slow members from unmodified clients in any language. Releases also have it as the smaller executable `tailrace-proxy`.
- Watch streams of `client`, and connections through a load balancer, [spread out again](details/overload.md#a-member-that-returns) after a member returns.
- `client` probes the members of its streams, prefers `Options.Zone`, and fails over Lock, Campaign and logins.
- `client` [hedges](../docs/clients.md) late calls, avoids slow members, and moves watches and renewals off a silent member.
- A write that gets `database space exceeded` after an attempt with an unknown outcome now reports an unknown outcome.

### etcd compatibility

- gRPC works behind a TLS proxy that offers both `h2` and `http/1.1`, such as Traefik and HAProxy. Other TLS clients that offer both now get HTTP/2.
- The JSON gateway serves WebSockets and takes `Grpc-Timeout`. `OPTIONS` works as a health check, and the probes have etcd's formats and paths. A wrong method gets 501, as in etcd.
- [etcd's flags](../docs/etcd-flags.md) for Unix sockets, TLS, CORS, outside JWTs and logs exist. `--max-txn-ops` and `--max-request-bytes` are settings from feature version 3.
- A keepalive flag of 0 turns pings off, and lists may have spaces. **A misspelled `TAILRACE_` variable now stops the command.**
- A keys-only read returns leases, and `RangeStream` accepts a sort target without an order.
- Members export the metrics of etcd's standard alerts, and the expiry of certificates. `deploy/` has a Grafana dashboard.

### Object stores

- [`tailrace check-store`](../docs/stores.md) tests a store and estimates latency and cost. `status` adds storage and transfer between zones to its estimate.
- Members stop racing on a store that rejects or delays the losers, such as R2 and SeaweedFS, and no longer take a lost race for throttling.
- **Below 500 writes a second, a cluster spends only a part of `--put-budget`**, which halves its bill and [lengthens writes](../docs/stores.md#the-bill). Raise the budget to keep the old latency.
- `init`, `restore` and `import` refuse a lifecycle rule that expires the prefix, and members report one.
- `--s3-kms-key-id` and `--s3-encryption` send encryption headers. A wrong region is named, and permanent errors end a start instead of being retried.

### Tools

- `store` and `dev` have [presets](details/development-store.md#presets) of real stores.
- From feature version 3, [`tailrace rotate-keys`](../docs/security.md#after-a-leak) replaces the peer CA and the token key while the cluster serves.
- [Migration](../docs/migration.md): `import --follow` keeps up with a running etcd until a cut-over, `import --skip-hash-check` reads a member's `db` file, and `export` copies a cluster back into etcd.
- [`tailrace top`](details/limits.md#tailrace-top) names the users, hosts and key prefixes that cause the load. Members log slow requests, quota use and alarms, and `status` shows the last two.
- From feature version 3, `settings --user-rate` and `--prefix-quota` [limit](../docs/limits.md) a user's calls and a prefix's size.
- The root package is a [Go library](../docs/deploy.md#inside-a-go-program): it runs a member inside a program, and starts a temporary cluster for a test.
- `tailrace version` names the release also in a build from a clone.
- `tailrace bench probe` measures latency beside a load, and `tailrace bench services` runs services on the stock client. `bench enable-auth`,
  `--password` and `--users` add authentication.
- `tailrace bench` needs about half the CPU time, and a run whose generator lagged no longer counts as sustained.
- The [test bed](../docs/benchmarking.md#the-test-bed) measures one member's share of a load on one machine.

## 0.1.2

[Upgrade](../docs/upgrade.md) the members one at a time. No stored format or feature version changes.

### Fixes

- A member without the store keeps acknowledging writes through a peer, also while members that it cannot hear are writing.
- The loss of most client hosts no longer makes a member refuse the requests of the others for up to 20 s.

### Performance

- At three times the reference load, the write p99 is about half that of 0.1.1, with a fifth less CPU time:
  - A busy member on Linux reads its sockets every 2 ms, with or without TLS. That adds up to 2 ms to its stale reads.
  - Members read 75 bytes of an entry to learn which claim won, instead of all of it. The start-up self-test therefore checks ranged GETs too.
  - A slow member leaves the races to the others.
  - Apply takes about 40% less time, and flushes and compactions spread their disk writes.

### Tools

- `tailrace bench --cacert FILE` uses TLS.

## 0.1.1

### Upgrading

- [Upgrade](../docs/upgrade.md) the members one at a time, and then run
  `tailrace settings --feature-version 2`. After that, 0.1.0 can neither join the cluster nor restore its backups.
  New clusters start at feature version 2.
- After an `import` by 0.1.0, check the roles with `etcdctl role get`: see the fix below.

### Fixes

- An abandoned Lock or Campaign that reaches the log after its retry can no longer delete the key of the owner.
- `import` merges a role's permissions on the same range, so that one revocation removes them, and drops
  permissions with an empty key, which grant nothing in etcd.
- Disabling and enabling authentication also invalidates the tokens of open streams.
- Revoking a lease or deleting a range with 4 GiB of leased keys no longer crashes the members.
- Writes no longer queue up and time out while the store keeps answering with status 503.
- Frequent restarts no longer stop checkpoints or log truncation: a restarted member continues its checkpoint upload.
  An upload of more than 20 minutes under load is now verified.
- A checkpoint that is dropped during a restore is no longer reported as damaged.
- A call that a Python or other gRPC C core client cancels before sending it no longer closes the connection.
- The JSON gateway no longer resets the connection after it refuses an Observe or Snapshot call.

### Performance

- Feature version 2: a DeleteRange of 8,192 keys or more [no longer stalls](details/storage.md#large-deletions) other requests.
  The first one changes the database to format version 2.
- Lower latency from about twice the reference load: a loaded member spaces its socket writes, and members fetch a
  position while its PUTs are in flight.
- Admission control also follows a saturated network link and a lagging apply step, and refusals cost less CPU.
  On a saturated link, members make clients send calls in batches. See [Overload](../docs/limits.md#overload).
- Large responses take turns on the link and use a bounded number of processors, so small requests pass them.

### `tailrace bench`

- It makes its heap resident before the load, which removes most of its scheduling lag on virtual machines.
  Allow a few more seconds before `--start-time`.
- It reports the latency of refusals, and the seconds in which the generator lagged.
- Its setup retries refused lease grants, and `--check-hashes` no longer reports a false mismatch beside other load.

## 0.1.0

The first release.

- Equal members that order one log through create-only PUTs in an S3 bucket.
- The etcd v3 API over gRPC and JSON: KV, Watch, Lease, Lock, Election, Auth and Maintenance.
- Request IDs and minimum revisions, with Go interceptors in `client/`.
- Checkpoints, log truncation and automatic restores.
- TLS, users and roles; backups; import from etcd; Prometheus metrics.
- The commands `init`, `serve`, `status`, `log`, `settings`, `restore`, `import`, `dev`, `store`, `bench` and `version`.
- Every stored format is at version 1.
