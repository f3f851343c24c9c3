# Go client

## Choice of the cluster

Name the cluster with `tailrace init --cluster-name NAME` or `tailrace settings`, and give that name to `Options.ClusterName` and to the
proxy's `--cluster-name`. No other cluster then gets a call, whatever addresses it takes. The cluster ID in hexadecimal works too, but every restore changes it.

- A restore inherits the name, so clients follow it. Give a copy another one: `tailrace restore --cluster-name COPY`.
- A client with a name uses a proxy only if that has the same `--cluster-name`.
- After a change of the name, running clients keep their cluster, and new ones need the new name once every member has applied it.
- Calls wait while no endpoint has the name. `clientv3` then returns `context deadline exceeded`, and logs the cause.

Among the clusters with that name, or among all without the option, each configured endpoint counts for the cluster ID that it has last reported, even while it is down.

| Situation | Calls |
|---|---|
| The client starts | Wait until the remaining endpoints cannot change the result, or for 2 s after the first connection. After a tie they fail until one cluster leads. |
| Another cluster has more endpoints than the present one, as after a restore | Go to it at once. A tie keeps the present one. |
| A cluster without that lead has answered while the present one did | Stay, even during an outage. To follow such a restore, correct the endpoints or restart the client. |
| A cluster without that lead appears while no member answers, as after a restore with fewer members | Go to it after 20 s if its revision is that of a restore: above 10^12, and above that of the present cluster. Return once the previous cluster answers. |

Without the option, an unrelated cluster therefore gets calls if it takes most of the addresses, if it is the only one that answers at the start, or in the last case if it is itself a later restore.

## Idle watches and compaction

A watch that moves can end as compacted although it has missed no event:

| Watch | Ends as compacted |
|---|---|
| Moves within 5 s of the compaction | If the new member lacks those revisions in memory: it keeps up to 64 MiB of events since its start |
| Has neither a start revision nor an event yet | If the revision at its creation has over 16 KiB of events in its range |

The same applies to a move between proxies. The second case then also covers a watch whose events at its creation the proxy could not send: they were compacted during a move, or dropped while the caller did not read.

## Measurements

Seven members in three zones, on unselected 8-core AMD EPYC virtual machines whose hosts took up to four cores in some seconds. The store takes 20-80 ms a request, and the
[reference load](benchmarking.md#the-reference-load) runs at 1x or 2x with 1 GB. History and log are kept for 2 minutes. On another machine, [`clientprobe`](benchmarking.md#the-probe) runs with `--extensions`, and
with a stock client through `tailrace-proxy`. Each figure is the worst of three faults, in ms, as *Go client / proxy*. No call failed and no lease was lost, except in the outage of the store.

| One member, for 8-10 s, and its return | Slowest call at 1x (target 300) | At 2x | Slowest event at 1x (target 600) | At 2x |
|---|---|---|---|---|
| Killed | 183 / 186 | 218 / 222 | 188 / 188 | 351 / 352 |
| Paused | 229 / 207 | 270 / **365** | 342 / 336 | 418 / 462 |
| Partitioned silently | 187 / 200 | 276 / 248 | 390 / 325 | 392 / 333 |

| A zone of three, for 8-10 s | Slowest call (target 500) | With its return | Worst one-second write p99 (target 250; 300 at 2x) | With its return |
|---|---|---|---|---|
| Killed, 1x | 237 / 217 | 266 / 268 | 224 / 209 | **261** / **266** |
| Paused, 1x | 210 / 206 | 312 / 240 | 182 / 199 | **290** / 199 |
| Partitioned, 1x | 194 / 209 | 251 / 364 | 190 / 205 | 245 / **332** |
| Killed, 2x | 231 / 248 | 252 / 248 | 223 / 230 | 247 / 233 |
| Paused, 2x | 231 / 227 | **685** / 266 | 197 / 221 | **685** / 233 |
| Partitioned, 2x | 265 / 227 | 330 / **1,108** | 232 / 208 | **306** / **1,099** |

Bold figures miss their target. A returning zone replays the log through the store's one network tunnel, which is the likely cause of those.

| One slow member at 1x, from 3 s on | Write p99 (target 120) | Read p99 (target 98) |
|---|---|---|
| No fault | 99-103 / 98-101 | 79-85 / 80-85 |
| Short of CPU, beside 24 busy processes | 106 / 112 | 88 / 88 |
| Paused for 150 ms in every 500 | 106 / 107 | 79 / 79 |
| Sending 60 ms late | **128** / **124**; at most 99 in the other two | **112** / **107**; at most 82 in the other two |
| Capped at 100 Mbit/s | 113 / 108 | **100** / 86 |
| Its disk capped at 30 IOPS | 101 / 105 | 79 / 82 |

| Other faults at 1x | Result |
|---|---|
| A frozen disk | The slowest call takes 193 / 218, and the slowest event 755 / 795. A stock client with all endpoints has failing calls and silent watches for 3.4 s (target 10 s), and loses some leases of 5 s. |
| The store paused for 60 s | No stale read fails. Their p99 is 15 / 28, against 11-14 / 11-16 without a fault (target: twice). When the store returns, the slowest takes 1 s. |

## Other languages

The [proxy](proxy.md) gives all of this to unmodified clients. To do without it, use two gRPC metadata keys. Over HTTP, prefix them with `Grpc-Metadata-`.

| Key | Value |
|---|---|
| `tailrace-request-id` | Up to 256 bytes, unique to one write. The same ID with another request, or from another user, is an error. So is a UUIDv7 with one byte on each side, unless those are braces. 32 hexadecimal digits can [read as a UUIDv7](../../README.md#known-issues), so give digests a prefix. |
| `tailrace-min-revision` | A decimal revision. A read waits for it, or fails with `request timed out`. |

```sh
curl http://127.0.0.1:2379/v3/kv/put -d '{"key":"YQ==","value":"Yg=="}' \
  -H 'Grpc-Metadata-Tailrace-Request-Id: order-1042'
```

Responses are kept for at least 10 minutes. A new UUIDv7 whose timestamp is more than 10 minutes from the
cluster's time is refused, so it needs no storage after that. Any other ID is remembered
permanently, within [half of the quota](limits.md#leases-request-ids-and-stored-responses); once its response is gone, a repeat gets `AlreadyExists`
with the revision of the first attempt, or `FailedPrecondition` if that was refused. A refusal by a quota is remembered too, within a limit, so send the write under a new ID once there is space.
Beyond that limit it is `Unavailable` with its cause, because another attempt can still apply. Under an ID of their own, the Go client and the proxy return the cause itself if every attempt was refused.
A write that exceeded `--max-request-bytes` or `--max-txn-ops` also needs a new ID from that version.
