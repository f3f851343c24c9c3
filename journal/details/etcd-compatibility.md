# etcd compatibility

## Tested clients

Each client runs unmodified against three members, on a store with 20-80 ms of latency and one
unknown outcome in 1,000 writes. [Contributing](../../docs/contributing.md#commands) says what the commands need.

| Client | What is tested | Command |
|---|---|---|
| `etcdctl` 3.7.4 | KV, transactions and watches, with the same output as on etcd; leases, locks, elections and endpoint commands | `scripts/test` |
| `clientv3/concurrency` 3.7.4 | Mutex, STM and elections across members | `scripts/test` |
| `k8s.io/apiserver` v0.37.4 | Every case of `pkg/storage/testing`; lists both with and without RangeStream | `scripts/test` |
| kube-apiserver and kubectl 1.34.3 | RBAC bootstrap over mutual TLS; writes and a watch while each member in turn is wiped; paging, conflicts, consistent lists from the cache, compaction | `scripts/test-clients` |
| Patroni 3.0.2, PostgreSQL 15 | Replication, no failover while each member in turn is wiped, a switchover | `scripts/test-clients` |
| npm `etcd3` 1.1.2 | KV, transactions, STM, watches (also across a rolling restart), leases, locks, elections, users and roles, mutual TLS | `scripts/test-clients` |
| `python3-etcd3` 0.12.0 | KV, transactions, watches, leases, locks, snapshots, passwords, mutual TLS | `scripts/test-clients` |
| grpc-java 1.41.3 on Netty 4.1.48, the transport only (jetcd was not run) | Concurrent calls, a 34 MB response, watches, lease renewals, cancellation, deadlines, keepalive pings, error statuses, a member's graceful stop, mutual TLS | `scripts/test-clients` |
| Traefik 3.7.1 and HAProxy 2.6, in front of `clientv3` | gRPC, JSON and a WebSocket to `https` backends that are offered `h2` and `http/1.1`; health checks | `scripts/test-clients` |

kube-apiserver compacts by itself, so switch Tailrace's compaction off with
`tailrace settings --auto-compaction=false`. Its first start makes about 300 requests one after
another, and took 16 s at this latency. Its RBAC bootstrap gives up after 30 s, so on a slower
store the first start may have to be repeated.

## HTTP endpoints

The client port serves gRPC, with gzip and the standard health service, and plain HTTP over HTTP/1.1 and HTTP/2.
A proxy can send all of them over one connection. As in etcd,
keys and values in JSON are base64:

```sh
curl http://127.0.0.1:2379/v3/kv/range -d '{"key": "Z3JlZXRpbmc="}'
```

| Path | Answer |
|---|---|
| `/v3/…`, `/v3beta/…` | The JSON gateway, for every call except RangeStream. `Grpc-Metadata-*` and `Authorization` headers become metadata, and `Grpc-Timeout` a deadline. Errors have `code`, `message` and `error`. A WebSocket upgrade works on each path: every message is one request or response, and the token may also be in the cookie `token` or follow the subprotocol `Bearer`. |
| `/version` | etcd 3.7.4. |
| `/livez` | 200 while the process runs. |
| `/readyz` | 200 while the member serves, and can read and write the store, also through peers. `?exclude=linearizable_read` drops the second condition. A CORRUPT alarm fails it. Both probes have etcd's `?verbose` and a path for each check. |
| `/health` | 200 after a default read, if no alarm is active and writes are not stalled. It takes `?serializable=true` and `?exclude=NOSPACE`. |
| `/metrics` | Prometheus metrics. `grpc_server_handled_total` and `grpc_server_handling_seconds` have etcd's names and labels, and [others have both names](operations.md#monitoring). |
| `OPTIONS` on any path | 200, but on `/health` and `/readyz` the answer of `/readyz`, so HAProxy's `option httpchk /health` finds an unready member. |

A stream that fails inside a large message breaks off without an error line.
Unlike etcd, the probes accept `HEAD`, and invalid JSON is an error also in a stream or after a complete request. Responses have no `Grpc-Metadata-Content-Type`
header, and `/debug/vars`, `/debug/requests` and `/debug/events` do not exist. A browser's request from another origin needs `--cors`.

While a member starts or restores, it closes gRPC connections, so that clients select another
member, and answers gateway calls with 503. When it [stops](operations.md#restarting),
open streams end with `etcdserver: server stopped`, and `clientv3` resumes its watches and renewals elsewhere.

## Limits

| Limit | Value | Beyond it |
|---|---|---|
| Write request | 1.5 MiB ([`--max-request-bytes`](../../docs/etcd-flags.md#under-the-same-name)) | `request is too large` |
| New key or user name | 8 KiB ([`--max-key-size`](request-cost.md#limits)); etcd has no limit | `InvalidArgument` |
| gRPC message | 0.5 MiB more | `ResourceExhausted` |
| JSON message | 6 MiB | `request is too large` |
| Time for a write or a default read | 7 s, after any [wait for admission](overload.md#waits-and-refusals). A [costly write](request-cost.md#limits) is proposed again for up to 30 s. | `request timed out` |
| Txn operations, and nesting depth | 128 (`--max-txn-ops`, for a Txn that is not nested) | `too many operations in txn request` |
| Work of a write | 131,072 keys and 16 MiB of stored data ([settings](request-cost.md)) | `InvalidArgument` |
| Calls in flight on a member | At least 20,000 (`--max-inflight-requests`), and fewer in [overload](overload.md) | A wait of up to 4 s, then `too many requests`. A [heavy client](overload.md#heavy-clients) first waits up to 30 s for its share. Renewals, watches, waiting locks and [logins](security.md#logins) do not count. |
| Concurrent gRPC calls on a connection | 20,000 (`--max-concurrent-streams`) | the client waits |
| Request headers | 64 KiB for gRPC, 16 KiB for JSON; 16 values of the metadata keys that members read | `ResourceExhausted`; status 431 for large JSON headers |
| Requests of a connection, from the first byte to the answer | its share of the [memory budget](../../docs/configuration.md#memory) | `too many requests` |
| Streams and watches of a connection | its share of the budget | `Unavailable` |
| Events of one revision for a watch without `fragment` | 2 GiB | the watch is canceled as compacted |
| Range response | [follows the budget](../../docs/configuration.md#memory), up to 1.5 GiB | `ResourceExhausted`; set a limit or use RangeStream |
| Lease TTL | 2 s to 9,000,000,000 s | raised, or `too large lease TTL` |
| Time between a client's pings | 5 s (`--grpc-keepalive-min-time`) | the connection is closed |

A deletion or a lease revocation has no size limit. A large one is [deferred](storage.md#large-deletions), so other requests do not wait for its keys.

A large response waits for its connection's share of the member's memory, and long reads take turns on the processors.
A large revision is streamed to a watcher from disk, and still arrives as one response.
