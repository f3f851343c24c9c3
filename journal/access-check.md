# Independent check of the cloud drivers, the operator's calls and the client's mutex

The checker wrote none of this code. All runs shared 32 cores with other work, at a load average of 150 to 450.

## Finds

| Find | Evidence | Outcome |
|---|---|---|
| `client.Mutex` had two owners on a client with `namespace.NewKV` | Deterministic; the stock mutex passed | Fixed |
| A `TryLock` that timed out kept the lock | 5 of 80 calls with a timeout of 10 ms, on a store at 20-80 ms | Fixed: 0 of 120 |
| Azure's container check was skipped under Storage Blob Data Contributor | Microsoft's table of permissions, and a mock server | Fixed. That role still cannot read whether the namespace is hierarchical, so only a listing with a directory reveals it. |
| `revert --undo` recreates a key that was created and deleted again after the undone deletion | Deterministic | Documented |
| The tools reported a wrong CA as `context deadline exceeded` | Deterministic | Fixed |
| `bench` had no client certificate | | Fixed |
| The tools read TLS files again at each handshake, so a named pipe as `--cacert` times out | `etcdctl` accepts one | Open |

## Drivers and the full bucket

These were read, not run against a provider. No path turns an error into `ErrNotFound` or a successful create, or ends a listing before its last token, and the freeing of a full bucket deletes nothing that the recovery window needs.
One assumption has met only Azurite: later pages send `startFrom` together with `marker`, whereas Rust's `object_store` sends only the marker. If Azure preferred `startFrom`, the listing would fail the order check, and not end early.

## The operator's tasks

The checker used the manual alone, over TLS, as a user with the operator grant and no access to the bucket. Three members served 0.1 times the reference load, with 100 MB.

| Task | Result |
|---|---|
| Find a noisy client 15 s after it has stopped | `top --since 1h` named its user and prefix in 0.4 s. Its puts, which were all denied, count as `WRITES` and not as `REFUSED`. |
| Find a lock's holder | `locks` took 0.4 s. `etcdctl lease revoke` also needs write permission on the key. |
| Undo a table of 100 keys | One transaction in 1.1 s, which left a later change. A compacted revision took 18 s. |
| Find its revision | `history` took 1.8 s, but 40 s with `--since 1h`, which starts a replay if the member is younger than that |

The median write p99 of 5 s intervals was 101 ms in 12 intervals with the commands in a loop, and 95 ms in 24 without. That run cannot separate their cost from the machine's noise. **The reference load was not run.**

## Without a find

| Trial | Count |
|---|---|
| Operator calls as JSON, by certificates, outside tokens and proxy callers | 16 requests by 16 callers; none saw more than the manual says |
| `revert --undo` beside concurrent puts and deletions | 25 reverts, 600 later changes, none overwritten |
| Both kinds of mutex and `client.Election`, with timeouts from 5 ms and 40 kills or pauses | 3,149 acquisitions, never two owners |
| The stale-read listener, with members cut off and 6 kills of the proxy | 61,756 reads, none went back. It refused each of 16 other calls. |
| A proxy whose log goes to a closed pipe and `/dev/full`, and whose CA file is replaced | It served, and exited with status 0 |

The chart and the console's scripts were only read.

## Structure

`docs/architecture.md` tells a reader where a back end, a check of the store and an apply rule go, and the code agrees. It omits three things:

- A back end's flags, options and prices are in `cmd/tailrace/cloud_flags.go`, `store.go` and `ops/inspect/prices.go`.
- A check of the bucket's settings goes into `objectstore.Admin` and `cluster.InspectBucket`, and one of its behaviour into `objectstore/selftest`.
- `member`, `ops` and `proxy` share a row, but may not import each other, except that `member` imports `ops/archive`.
