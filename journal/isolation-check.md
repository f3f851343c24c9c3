# Check of isolation and of the bounds on new features

An independent check, after [bounded-apply-check.md](bounded-apply-check.md), of fair shares, limits, attribution, the gateway and raised request limits.

Three members ran with `GOMAXPROCS=4`, each in a cgroup of 2 GiB, on a store at 20-80 ms. A probe from another host address put, watched, read and sent a
transaction on each member. A case lasted 6-8 s. The machine had a load of 30-180 on 32 cores, so times show only the order of magnitude, and each is from one run.
"Probe" is its highest latency, about 0.1 s when undisturbed. The clients were Go programs: gRPC stubs, net/http, WebSockets and raw HTTP/2 frames.

After each group of cases, not each case, one member was killed and restarted and another was wiped and replayed. `HashKV` was equal on all three every time,
and no member logged a divergence. One such comparison did not run, because the quota was full.

## Faults in apply

| Input | Before | Cause | Change | After |
|---|---|---|---|---|
| 6,000 transactions that compare a value of 1 MiB | Probe 5.4 s, all members | The value was read before its cost was reserved, and a deferred command pays nothing | A throttled command looks up the size first. One that compares a range of values waits. | 0.12 s |
| 6,000 transactions with a put and a read of 1 MiB, under request IDs | 5 s, all members | With no response bytes left, each command still read one value | Bytes read in vain count in full, and an empty budget allows no lookup | 1.1 s, with the changes to admission |
| One transaction with 220 overlapping range deletions, over 88,000 keys | 0.4-1.5 s, and 2.4 s of apply in all. Two ranges suffice, and it grows with the data. | The count tree knows whole revisions, so one step scanned all that the transaction's earlier deletions took | Every member reads those keys, so they count, 8 for one key of the step | 0.25 s. In the test, 40,228 rows in an entry became fewer than 6,000. |
| Overwriting 16 keys with values of 8 sizes | The probe's puts got `database space exceeded` | Each size class left 1/5 or 1/17 of what the larger ones had left. The 1/(1+4n) in [quotas.md](quotas.md) holds only for sources that stop together. | Two more sources: a user's directories, and an authenticated user | With 13 sizes in one directory, it stops at 97% and the probe has no error |

For the deletion step, a copy of the determinism test with mostly deletions passed 100 seeds, and took the new path 522 times.

## Faults in the API

| Input | Before | Change | After |
|---|---|---|---|
| 20,000 `GET /metrics` on four HTTP/2 connections, read or not | **Member killed** | Concurrent scrapes share one response | 0.1-0.2 s |
| The same from 2,000 HTTP/1.1 connections, or with each stream reset | 1.5-1.7 GiB, 3-4 s | The same | 0.12 s |
| 8,000 JSON watches of 1 MiB values over HTTP/2, not read | **Member killed** | JSON pays its share, and large conversions take turns on half of the processors | 0.5-1.7 s. It survives 25 s in 512 MiB. |
| 4,000 gRPC watch streams on distinct ranges, not read | 1.6 GiB | A page of history stays charged while its stream waits for its share | It survives 25 s in 512 MiB |
| 30 JSON requests of 700,000 empty objects | 1.95 GiB | Each object is charged 128 bytes before decoding | Refused. 141 MiB in a cgroup of 512 MiB. |
| 1,000 WebSocket watches, not read; 2,400 JSON ranges of 20 MiB | 3.2 s; 4.6 s | As for JSON watches | 0.1-0.3 s |
| WebSocket pings, empty messages, progress requests and unknown fields | All four processors | Frames, JSON text and watch requests pay as reads | 0.1-0.3 s |
| 1,000 `GetUsage` calls in flight | 1.6 GiB, all processors | Concurrent calls share one report | 0.12 s |
| 20,000 `ListOrigins` calls, not read | The member left service | The response reserves memory and pays its share | 0.24 s. This run had smaller pages. |

Options that were not taken:

- Prometheus's `CoalesceGather` shares the gathering, but each scrape still encodes and compresses. `MaxRequestsInFlight` would refuse the innocent scraper.
- Charging every watch response while it waits would count a shared page once for each of thousands of resuming watchers. Only the stream that read it is charged.
- Reserving memory for a JSON response while holding that charge can deadlock the streams of one connection.
- The turns of long reads would be fair for JSON too, but one conversion can hold a turn for a second.

## Faults in admission

With `--max-txn-ops 10000`, one transaction of 10,000 ranges waited 16 s and was refused on idle members, and a loader with one transaction of 10,000 puts
in flight got 4,300 puts a second. After "Let a lone loader run free, and let very large calls pass" they take 2.9 s, and get 30,000.

## No fault found

| Input | Probe, s |
|---|---|
| Transactions of 10,000 puts, counts, descending reads, lookups, range comparisons or deletions; puts mixed with reads. Many were refused by admission, so they tested it more than apply. | 0.1-0.45 |
| 60 puts of 4 MiB with `prev_kv` at once | 0.17 |
| gRPC transactions of 1-2 million empty comparisons; the smaller also in 512 MiB | 0.1-0.14 |
| 9,000 resuming watches on distinct ranges with a filter; 3,000 that are not read | 0.1-0.13 |
| 12,000 idle WebSockets, of which 4,800 were accepted; 1,000 WebSocket ranges that are not read | 0.2-0.5 |
| 24,000 JSON reads of 1 MiB over HTTP/2, not read | 0.22 |
| 600,000 streams of `/health` or `Watch` that are reset at once | 0.5-1 |
| Floods of progress requests and lease renewals over gRPC | 0.2 |
| A prefix quota on 260,000 keys, set and removed by 30 clients; 700 nested quotas under puts | 0.2 |
| Puts, comparisons, deletions and compactions in a range of deleted keys (the gap set) | 0.15 |
| A user with a rate of 10 and 20,000 calls in flight on 300 connections | 0.43 |
| 96,000 lease grants, and 8,500 stored responses of 60 KB, under request IDs | 0.2-0.4 |

Two wrong guesses: floods of small frames first seemed to stall all members for 5 s, but they starved the probe in the flood's own process. The "before" times of
the API table come from such a probe, so its memory and processor figures are the better evidence. 9,900 puts with 100 unbounded deletions gave 1.6 s once, and 0.2-0.3 s twice.

## Left

- A burst of 8,000 writes that each return 1 MiB, from a client that does not read, delays the range reads of others on that member: 2 s over gRPC, and 4.7 s over JSON.
  Such responses exist before their size is known, so they overdraw the pool until their calls are reset. Deferring them when the connection has no memory would avoid it.
- Without authentication, a client that varies both its sizes and its directories can still fill the quota. Leases and request IDs count toward the quota, and no churn limit covers them.
- By reading only: the check of a comparison's proof reads one value before it may be deferred. Below feature version 3, responses to request IDs still read values in vain.
  A deletion step passes the deleted keys of earlier revisions at a fixed charge, and cannot skip a bucket that has changed since.
- Not tried: TLS, the proxy, more than 500,000 keys, and 8,192 user rates.
