# Object stores and their cost

## Stores that do not sync

MinIO, SeaweedFS and versitygw answer a PUT before it is on the disk, so a power loss of their machine loses acknowledged writes.
`init`, `restore`, `import` and the library's `Initialize` refuse them, and `check-store` calls them unsafe. An existing cluster keeps running, and each member logs a warning at its start.

Mount the store's data with `-o sync,dirsync`. With that option on ext4, none lost a write in a simulated power loss. Then, or for disposable data, run:

```sh
tailrace init --store s3://BUCKET/PREFIX --s3-endpoint URL --assume-durable-store
```

No request can show a sync, so Tailrace recognises these servers by their `Server` header. **Behind a proxy that replaces that header, they are not refused**, and still need the mount option.

## Other limits of MinIO and versitygw

**On MinIO and versitygw, give a busy cluster a `--recovery-window` of an hour or less.** Their LIST slows down with all retained entries, and members list the log after
each outage. With a million entries, versitygw then stops seven members for 15-40 s.

MinIO ignores `If-Match` for a vacant key, so a delayed PUT of `rotate-keys` can put the old `cluster.json` back into a prefix that was just emptied.

MinIO closes a connection after answering 412, without announcing it, so a few percent of requests fail on such a connection.
Members treat that as any unknown outcome, and send the request again.

MinIO also locks a key while it waits for the body of a create-only PUT. **A member that is cut off in the middle of a claim stops all writes and default reads for 30 s.**
So does a paused one, if the claim exceeds 1 MiB or the socket's send buffer.

## `tailrace check-store`

```sh
tailrace check-store --store s3://BUCKET/PREFIX
```

Run it on a machine where a member will run. It races create-only PUTs of 64 KiB, checks every result by GET and LIST, tries `start-after`, recognises a store that does not sync, and reads
the bucket's lifecycle and versioning settings if it may. It prints the latencies, what racing gains, a verdict, and the write
latency and request cost to expect at four values of `--put-budget`. The exit status is 1 for an unsafe store, or if it could not finish.

It writes only below `selftest/`, so it may run beside a cluster, and deletes its objects. The default of 300 rounds sends
3,300 PUTs, about 2 cents on S3, and takes about 25 s at its latency, or 4 minutes where losers wait for a lock. One client on a healthy store cannot see a flaw that needs a store failure or a second region.

## How members adapt

Up to five members race for each log position, because the fastest of several PUTs is much faster than one. Members watch what happens
to the losers. If most are rejected (409, or 429 on R2) or wait for a lock, racing gains nothing, and one member writes each position,
with a second PUT when the first is slow. A lost race does not count as throttling. There is nothing to configure.

Simulated writes of seven busy members with S3 Standard's latencies, in ms (`go test ./internal/log -run '^$' -bench Stores -benchtime 1x`):

| [Preset](development-store.md#presets) | Racers | Write p50 / p99 | PUT/s |
|---|---|---|---|
| `s3` | 5 | 63 / 87 | 235 |
| `s3-correlated` | 5 | 74 / 116 | 236 |
| `s3-conflict` | 1 | 79 / 126 | 120 |
| `r2` | 1 | 80 / 126 | 120 |
| `seaweedfs` | 1 | 80 / 127 | 120 |

On real processes (three members, 1,000 writes a second, one run each), writes took 83 / 131 ms on `r2` and 82 / 133 on `s3-conflict`, with 114 PUTs a second.

## The bill

These are dollars a month at the prices of S3 Standard: $0.005 for 1,000 PUTs, $0.0004 for 1,000 GETs, $0.023 for a stored GiB,
and $0.02 for a GiB between zones. `tailrace status` shows the same sum for a running cluster.

| Load | Members | PUT/s, GET/s | Requests | Between zones | Storage | Total |
|---|---|---|---|---|---|---|
| Idle | 7 | 0.9, 9 | 21 | 1 | 0.5 for 20 GB | 23 |
| 100 writes and 100 reads a second | 3 | 79, 229 | 1,260 | 7 | About 1 | 1,270 |
| The [reference load](benchmarking.md#the-reference-load) | 7 | 235, 835 | 3,910 | 1,010 | About 20 | 4,940 |

These figures are of release 0.2. Release 0.3 adds a GET of `cluster.json` to each PUT, which is 8% of its price, and up to one GET for each entry that it truncates.
The first two rows were measured on one 8-core VM, with `tailrace store --preset s3` and `tailrace bench probe --write-rate 100 --read-rate 100 --stale-read-rate 0 --value-size 1000`.
The last has the rates of the [sizing guide](sizing.md#from-7-to-63-members). Storage is by arithmetic, with a [recovery window](recovery.md#measured) of a day. The clients' own traffic is not included.

On a store with 20-80 ms, they had 78-79 and 93-96 ms. **Half the bill thus costs about 20% of the p99.**

The bill of a busy cluster follows `--put-budget`, not the load. Simulated, for seven members with S3's latencies
(`go test ./internal/log -run '^$' -bench Budgets -benchtime 1x`):

| `--put-budget` | Write p50 / p99 | Read p99 | Requests, dollars a month |
|---|---|---|---|
| 50 | 82 / 124 | 87 | 840 |
| 100 | 71 / 106 | 59 | 1,670 |
| 150 | 67 / 98 | 49 | 2,500 |
| 250 | 63 / 86 | 37 | 4,160 |
| 500 | 58 / 77 | 35 | 8,310 |

Twice the default of 250 gains only 8 ms. Below 500 writes a second, a cluster
spends only a part of its budget: 36% at 100 writes a second. A budget of 700 restores the lowest latency at that load.
**Where requests are free, use `--put-budget 1000`**, if the store can take 1,000 PUTs and 3,500 GETs a second.

Three settings of an AWS account can each cost about as much as the requests. The figures are for the reference load, from remembered list prices:

| Trap | A month | Remedy |
|---|---|---|
| Traffic to S3 passes a NAT gateway | $2,500 | A gateway endpoint for S3, which is free |
| CloudTrail logs the bucket's data events | $2,700 | Exclude the prefix |
| SSE-KMS without a bucket key | Up to $1,750, and the account's KMS quota | Enable the bucket key |

## On AWS

- [Storage](storage.md#iam-permissions) has the IAM policy. With `s3:GetLifecycleConfiguration` and `s3:GetBucketVersioning` too, Tailrace can check those settings.
- `init`, `restore` and `import` refuse a lifecycle rule that expires or archives objects under the prefix. Members check every hour,
  log an error and set `tailrace_bucket_lifecycle_unsafe`, and keep serving.
- Leave [versioning](storage.md#unsafe-bucket-settings) off.
- If a bucket policy requires encryption headers, give every command `--s3-kms-key-id KEY` or `--s3-encryption`. KMS also needs `kms:GenerateDataKey` and `kms:Decrypt`.
- Temporary credentials are refreshed when they expire. While S3 rejects them, members reload them from their source, such as a file or a process, once a second.
- A starting member waits out an outage or throttling. It exits with the cause if waiting cannot help: a missing bucket, another region (which it names),
  denied access, an expired static token, or a disabled KMS key.
