# Limits and attribution

## The rate of a user

`--user-rate USER=RATE` limits the calls per second of an authenticated user, on all members together. It takes effect within a second.

- A call above the rate waits, and gets `too many requests` after [up to 4 s](overload.md#waits-and-refusals). The user's connections get equal parts.
- Each member saves unused calls for a second, so a short burst does not wait.
- A transaction is one call. Lease renewals, watches, logins, `settings` and `top` do not count. [A few releases](overload.md#renewals-and-releases) of locks and leases pass above the rate.
- Members divide the rate by their demand, four times a second. Groups of members that cannot hear each other each allow the whole rate.

## The quota of a prefix

`--prefix-quota PREFIX=SIZE` limits the keys and values under a prefix, and their history. Once it is used up, a put under the prefix fails with
`ResourceExhausted` and a message that names it, and so does a transaction that would make one. Reads, deletions and other prefixes go on.

- A key counts toward every prefix that it matches. A prefix is UTF-8, and the last put may exceed its quota.
- A deleted or overwritten value counts until it is compacted. After a refusal, automatic compaction drops the cluster's history that is older than `--history-retention`, whatever `--history-size` says.
- A compaction of only some of the prefix's history can leave up to 1/32 of the quota counted, until a later one.
- A new quota counts the existing keys in the background: 2,048 in each log entry, and 32,768 while the log is idle. History from before the quota does not count.

## Churn under the cluster's quota

A client that overwrites keys turns them into history, which stays for `--history-retention`. It cannot fill `--quota` that way:
once half of the quota is used, a put fails with `database space exceeded` if its writers hold too much history for the space that is left.

| Writers with the same | May hold | On their own they stop at |
|---|---|---|
| User, size of put within a factor of four, and first two directories of the key | 4 times the free space | 90% of the quota |
| User and size of put, or user and directories | 16 times the free space | 97% |
| Connection to a member or a proxy, without a user | 32 times the free space | 98% |
| Authenticated user, or host without a user | 64 times the free space | 99% |

All other puts and all lease grants go on, and no alarm starts. The refusals end with the next compaction, which they bring forward as above. Without
authentication, a client that varies sizes and keys and keeps opening connections also stops the clients of its proxy or host. New keys are no history: only a prefix quota keeps them from filling the cluster.

`tailrace status` shows the use of the quota, the 20 fullest prefixes, refused churn and alarms. Members log when one of these starts or ends, and from 80% of the quota.

```
Quota         29 MiB of 32 MiB (90%), of which 25 MiB is history
Churn         the writers of most of the history may not put until it is compacted; run `tailrace top`
Prefix quota  "/jobs/": 99 KiB of 98 KiB (101%), of which 30 KiB is history; puts are refused
```

## Leases, request IDs and stored responses

Every member keeps all of these, so each has a bound that needs no configuration. A refusal is `ResourceExhausted`, and that attempt has no effect.

| Kept | Counts toward `--quota` | Bound | Beyond it |
|---|---|---|---|
| Leases, in memory | | One for each KiB of the smallest live member's [memory](../../docs/configuration.md#memory) beside its caches. The last eighth is for TTLs of up to 10 minutes. | Grants are refused |
| Leases, on disk | 64 bytes each | 4 times the free part of the quota | Grants are refused, and history older than the retention is compacted |
| Request IDs that are not UUIDv7, for good | 64 bytes each | Half of the quota | Writes with new such IDs are refused, deletions too |
| Responses with more than 512 bytes of keys and values, for 10 minutes | Their size | An eighth of the quota that other data leaves, at most 256 MiB; 8 MiB during a NOSPACE alarm | A retry [reads the response from history](request-cost.md#work-outside-apply) |
| Responses of more than 128 operations, for 10 minutes | Their size | With the row above, a quarter of the quota; 8 MiB during a NOSPACE alarm | Such transactions with a request ID are refused |
| Refusals for space, for the number of leases or for the size of a response, under a request ID | 64 bytes each; under a UUIDv7, only during the disk alarm | Those that count are recorded while permanent IDs, or for a UUIDv7 stored responses, take at most 1/1024 of the quota; at most 2 MiB during that alarm | Puts and grants under all new UUIDv7s of that period stay refused. Any other such refusal is `Unavailable` with its cause, because another attempt can apply once there is space. |
| Other responses, and compacted history that retries need | No | The writes of 10 minutes, plus the lag of the slowest client's clock | A [short disk](operations.md#shortages) refuses puts and grants |

Stored responses count toward the quota only up to half of what other data leaves, so they never raise NOSPACE.
After a disk alarm, a client whose clock is behind can be refused until its request IDs have passed the alarm's period.

`tailrace_memory_lease_limit` is a member's own limit. A member with less memory than 48 MiB plus 448 bytes
for each lease exits, and names the memory that it needs. Its cgroup or machine decides that, unless `--memory-mib` is higher.

## Other state that grows with requests

| Kept | Bound |
|---|---|
| Keys, history and the attachments of leases | `--quota` |
| Requests, streams, watches, responses, events and caches | Their part of the [memory budget](../../docs/configuration.md#memory) |
| The index of request IDs in memory | About a million IDs |
| Which command created each recent revision, for `tailrace history` | 16 MiB |
| Alarms | 1,024 |
| Names of deleted users | 65,536 digests |
| Verified tokens | Those used within twice `--auth-token-ttl` |
| Users, roles and permissions | 4,096 roles for each user. Each counts 256 bytes beside its name or keys. A member refuses additions with `ResourceExhausted` once they take half as much as its [memory for responses](../../docs/configuration.md#memory). |

## tailrace top

`tailrace top --endpoints A` shows the heaviest users, hosts and key prefixes of the last 2-3 s, over all members. It needs the `root` role if authentication is on.
On a terminal it refreshes every second. Otherwise it prints one report, or `--count`. `-w json` prints each report as one line.

```
12:34:44  members: 2  rates per second

  SHARE  CALLS  WRITES  READS    BYTES  EVENTS  THROTTLED  REFUSED  PREFIX
   100%   1427     166   1261  3.4 MiB    2093          0        0  /bench/data/
    10%     19      19      0    727 B       0          0        0  /bench/lock/
```

| Column | Meaning |
|---|---|
| Share | The largest part that the row has of all calls, writes, reads, bytes or events. Rows are in this order, in which a measure with little load counts less, unless `--sort-by` names a column. |
| Calls | All requests, also refused ones, lease renewals and creations of watches |
| Bytes | The keys and values of requests, responses and events |
| Events | Watch events, under the watcher's user and host |
| Throttled, refused | Calls that waited for their share or rate, and calls that failed with `ResourceExhausted` |
| Prefix | The first `--depth` (2) directories of the key, which end with `/` or `:`. A key without one is cut before its first digit. A transaction counts under its first key. |

Names are escaped as in a Go string, also in JSON. Above about 500 calls of one kind a second, a member's figures come from a sample that favors large calls,
so small rows are rough. The command connects to each member's client URLs, and names those that it cannot reach. Behind a proxy, the host is the proxy, and `--endpoints` must name members.

## Slow requests

A member logs each call that takes `--warning-unary-request-duration` (300 ms) or longer, except `Lock` and `Campaign`. It logs at most ten a second, and counts the rest. Values are never logged.

```
level=WARN msg="slow request" method=Range duration=412ms user=indexer host=10.0.3.7 key=/jobs/ request_bytes=6 response_bytes=48213990
```

## Metrics

`/metrics` needs no user, so it names only the users and prefixes that have a limit.

| Metric | Labels |
|---|---|
| `tailrace_load_per_second` | `measure`, a column of `top` |
| `tailrace_top_load_per_second`, that of the heaviest source | `measure`; `source`: `user`, `host` or `prefix` |
| `tailrace_user_rate_delayed_total`, `tailrace_user_rate_refused_total` | `user`, once it has had to wait |
| `tailrace_prefix_used_bytes`, `tailrace_prefix_quota_bytes` | `prefix` |
| `tailrace_slow_requests_total` | |
