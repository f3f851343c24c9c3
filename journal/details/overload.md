# Overload and slow members

## Renewals and releases

Calls that keep or release a resource do not depend on the calls that wait for it:

| Resource | Rule |
|---|---|
| [Memory](operations.md#shortages) | When a share is full, keep-alive streams, Unlock, Resign, LeaseRevoke and logins use a reserve, which is a quarter of the memory for requests. Connections and hosts have the same shares of it, and logins leave half. |
| Admission, and [a user's rate](limits.md#the-rate-of-a-user) | On each member, a client's first 16 calls a second of each of Unlock, Resign and LeaseRevoke do not wait. That holds for 1,024 calls of each in all. |
| Processors | Two connections for each core handle input of 1 KiB or more at a time. Those with a keep-alive stream have a queue of their own. |
| HTTP/2 streams | Lock and Campaign calls may take seven eighths of a connection's streams. Further ones get `too many requests`. |

## Heavy clients

A *client* is an authenticated user or, without one, a host. A connection, or a client's other connections together, are *heavy* on a member above these rates:

| | One connection | A client's other connections | Unit |
|---|---|---|---|
| Writes | 1 MiB/s | 8 MiB/s | Keys and values, plus 1 KiB for each operation and 16 KiB for each range |
| Reads and watch events | 2,000 a second | 4,000 a second for each core | One call, 8 keys returned, 32 keys examined, 4 watch responses, or 8 KiB |

A quarter of a second's worth may come at once. Light callers never wait for heavy ones. While a light caller has been active in the last 2 s,
heavy work gets a rate that starts low and rises until light callers would notice:

| Resource | The rate rises until | Lowest rate |
|---|---|---|
| `heavy_writes` | Commits take a fifth longer than without heavy work, or 5 ms, on this member or on any that has light callers | 4 MiB/s in the cluster |
| `heavy_reads` | The processors are 70% busy, input waits 2 ms, the link has a queue, or commits take a quarter longer | 1,000 a second for each core |

- Without light callers there is no such limit, so **a bulk load is several times faster on an otherwise idle cluster**.
- Heavy clients get equal shares, and the connections of a client equal parts of its share. Members tell each other their heavy writers ten times
  a second, so a client that writes through several members gets one share in all. Without peer links each member decides alone.
- Every 10 s, heavy work gets the lowest rate for 0.5 s, to measure the latency without it.
- A heavy connection with a steady demand, such as a proxy, keeps its usual rate when the store slows down.
- A client that has half of a member's connections, with a demand that does not yield, is a whole fleet under one user or address. Only its single connections can then be heavy.
- A slowed watch gets its events late, and none is lost.

`tailrace_admission_heavy_cost_total` counts heavy work, and [`tailrace top`](limits.md) names who causes it.
Requests that are invalid or refused are still read, which no share covers.

## Limits for all clients

| Resource | Limits | When |
|---|---|---|
| `serving` | The rate of calls, by cost | Input has waited over 100 ms to be read for 0.8 s, or most client hosts take over 100 ms more than their round trip to acknowledge output |
| `apply` | The writes in flight, by cost | Committed entries wait over 25 ms to be applied. Above 1 s no write starts |
| `log_space` | The writes that wait for a log position | A full batch (2 MiB) waits. Writes of up to 8 KiB may fill a second one |
| `scans` | The long reads that run, in turns of 2,048 keys | A quarter of the processors is in use for them. It never refuses |
| `store_slots` | The calls in flight that need the object store | There are `--max-inflight-requests`: by default 20,000, rising with the memory budget to about 110,000 at 8 GiB. At most 20,000 once the processors have been 90% busy for 0.3 s |
| `local_slots` | The stale reads, `Status` and `MemberList` calls in flight | The same number, counted apart |
| `handshakes`, `watch_creations` | The rates of TLS handshakes and of new watches | Always. For each core they start at 125 and 1,250 a second, and rise by a quarter every 100 ms while the member has capacity to spare. They never refuse |

A delay of the link or of apply counts once it has lasted 0.4 s. The limit then follows the bottleneck's measured throughput, and ends within seconds of the delay.
A delay with another cause, such as a busy host, never limits a member below half of its measured capacity while it stays under 1 s, or 0.4 s on the link.
Nor does a late apply hold back writes at the member's usual rate, unless it is over 200 ms late for seconds.
While the demand does not yield, `serving` accepts a delay of 200 ms, because calls are cheaper in large batches.

`tailrace_admission_waiting_calls`, `tailrace_admission_delayed_total` and `tailrace_admission_refused_total` have the resource as a label.

One slow or distant host does not count as a saturated link, unless it is the only one connected. Measuring the link needs Linux, and sees only the hop to a proxy.
Responses over 128 KiB take turns, so that about 1 MiB of them wait in the network. A slow client keeps its turn for 30 ms at most.

## Fair shares

Waiting clients get equal shares of each resource, and the connections of a client get equal parts of its share. A client that uses less than its share
goes first, and what it leaves goes to the others. A read's cost is known only afterwards, so the next calls of its connection pay it; a long read pays for each turn.
A read of the last keys of a range, descending with a limit, takes logarithmic time.

Writes on other members do not limit a member below half of an equal share of the cluster's apply throughput.
[Memory](operations.md#shortages) is shared by connection and by host. The state for fairness takes 1.3 MiB, whatever the number of clients, and about 250 bytes for each waiting call.

A byte of JSON costs four, and a WebSocket frame or a request on a watch stream a quarter of a unit. A heavy client waits for them, also on a JSON
stream of renewals, but not on a gRPC one. Concurrent requests for `/metrics` share one response, as do those of `tailrace top`.

## Waits and refusals

| Situation | A call waits at most |
|---|---|
| Normally | 4 s, or four fifths of its timeout if that is less |
| As a heavy caller, before that | 30 s, or four fifths of its timeout |
| Its connection had a refusal in the last 2 s | 0.1 s |
| Most waiting connections of its client, or most waiting clients, had one, and they are at least eight | 0.1 s |
| It is a read, half of all connections (and at least 16) wait for the processors or the link, and their backlog has grown by 0.2 s | 0.1 s, or not at all behind eight others of its connection |

A burst, or a bulk loader whose calls in flight take less than 4 s, thus sees only delay. The last rule does not start while the member takes over many connections or watches.
A client that keeps sending regardless first sees its wait rise to 4 s, which takes 8 s at twice its share, and then gets prompt refusals
for the excess. A call is refused at once if its connection has no [memory](operations.md#shortages) for it, or if the queue (262,144 calls) has no room for its client.

## An outage of the store

Stale reads keep working. Writes and default reads time out after 7 s or are refused. Once no call has completed for 0.5 s, a connection may use only half of
its streams and its request memory for them. One that has already taken all its streams gets an eighth more.
After 2.5 s, `/readyz` and `/health` fail without waiting, and watches with `hasleader` end.

## A member that cannot keep up

A member whose oldest unapplied entry is 1 s old, as with a stalled disk, marks its record in the bucket. `tailrace status` then shows it as `lagging`, and
`tailrace_log_lag_seconds` has the age. From 3 s it leaves service. If its backlog shrinks, as after a pause, it logs that it `is catching up`, and otherwise a warning with the cause.
A member whose writes have stalled for 2.5 s while others commit marks its record too.

- `/readyz` and `/health` fail with `the member cannot keep up with the log`, or `is catching up with the log`.
- It drains its gRPC connections as on SIGTERM and closes new ones, so stock clients move their calls, watches and renewals to other endpoints.
- Watches with `hasleader` end with `no leader`.

It stays in service, or returns to it, while more members lag than keep up, or while it cannot read their records. At most half of the members are
therefore out. It also stays if its own clients saturate it, because they would saturate the next one.
While it stays, `/readyz` passes, and it [renews leases through a peer](leases.md#keep-alive-streams).
Once its own writes have stalled for 2.5 s, its gRPC health is `NOT_SERVING`, and all calls with `hasleader` except renewals get `no leader`.
It returns once its lag has stayed below 0.5 s for 2 s. That time doubles with each departure, up to 2 minutes.

## A member that returns

| Clients | How they spread out again |
|---|---|
| The [Go client](go-client.md) and the [proxy](proxy.md) | Calls return as soon as the member answers them promptly, and watch streams within 30 s |
| Stock clients with all endpoints | Calls return when gRPC connects again, after a backoff of up to 2 minutes. Open streams stay where they are. |
| Stock clients behind a load balancer | From 30 s to 5 minutes after the return, and until that member has 85% as many connections, each other member asks 1% of its connections a second to connect again (HTTP/2 GOAWAY). No call or stream fails. Open streams keep the old connection, so a member does this only below half of its connection limit. |

`tailrace_client_connections_sheddable` is the number that members compare. With three members behind a balancer that chooses at random, the restarted one
had 3% of the calls in the second half minute, 16% in the third, and 30% from the fifth (`go test ./tests/overload -run none -bench SpreadBehind -benchtime 1x`).

## A slow member

`tailrace status` names a member whose mean of the last seconds exceeds 1.25 times the others' median by 20 ms, in either of two figures:

| Metric | Meaning |
|---|---|
| `tailrace_local_delay_seconds` | The wait of input to be read, plus that of committed entries to be applied |
| `tailrace_call_latency_seconds` | The time of writes and default reads, if the member has enough of them |

```
Slow          member-0: input and apply wait 50 ms, against 2 ms on the other members
```

## Measuring

```sh
go test ./tests/overload                                             # real members: bursts, floods, an outage, a frozen disk (as root)
go test ./tests/overload -run none -bench NoisyClient -benchtime 1x  # a light writer beside a heavy one
sudo go run ./internal/dev/testbed --member-cores 0-1 --data-size 20MB --heap-warm-up-scale 0 --scales 0.36,0.72 \
    --warm-up 10s --duration 6s --load-flags '--read-rate 200000 --max-in-flight 1000000'   # a member's limit, and twice that
```

### Beside a noisy client

```sh
sudo go run ./internal/dev/testbed --data-size 200MB --duration 15s --log-only-cores 12-15 --noisy-cores 16-23 --noisy none,bulk-load,small-puts,overwrites
```

The probe's write / default-read p99 in ms beside the [noisy clients](benchmarking.md#noisy-clients), their onset included. The target is no error and 1.25 times the first row,
and misses are bold. Each figure is one run, and the probe had no error in any. The test bed had a 32-core AMD EPYC.

| Beside | Test bed, 1x | What the noisy client got there, a second | Seven 4-core VMs, 1x |
|---|---|---|---|
| Nothing | 80 / 57 | | 176 / 164 |
| `bulk-load` | 95 / 71 | 19,800 puts | 193 / 182 |
| `small-puts` | 88 / 62 | 51,700 puts | **254 / 238** |
| `unread-responses` | 82 / 59 | | 135 / 119 |
| `descending-reads` | **102 / 83** | 2,200 reads | 139 / 118 |
| `overlapping-watches` | 82 / 57 | 702,000 events | 145 / 125 |
| `lock-waiters` | 79 / 56 | 16 hand-offs | 141 / 122 |
| `overwrites` | **100 / 74** | 31 puts of 1 MB | 209 / 182 |
| All seven | **121 / 156** | | **319 / 295**, although three failed to start |

A second run of the test bed, on a shared machine, had 90 / 65 undisturbed and at most 100 / 75 in any row. The 4-core VMs did not sustain 1x even undisturbed, and their p99 drifted by a third between runs, so they show only large effects. Admission takes 2.0% of a member's CPU at 1x.
