# Proxy

## Behaviour

| Subject | Behaviour |
|---|---|
| Writes | Each gets a request ID unless it has one, and is hedged and retried under it. A call without a deadline times out after 30 s, except Lock, Campaign and a `HashKV` that has reached a member. |
| Stale reads | They never go back in time, also across a restart: a new proxy serves once it has read the current revision. |
| Watches | They move to another member with no gap, repeat or reordering, and the caller's stream stays open. They spread onto a member that returns. `hasleader` streams end when no member reaches the store. |
| Keep-alives | Unanswered renewals go to another member, on the same stream of the caller. |
| No member | Watch and keep-alive streams end with `Unavailable` after 5 s without a connection to any member. With `hasleader`, new calls, streams and a waiting Lock or Campaign then end with `no leader`. A `RangeStream` or `Snapshot` without a deadline waits 30 s for a member. An idle watch of `clientv3` that would resume at a compacted revision first gets a [progress notification](guarantees.md#watches). |
| Compaction | The proxy learns each watch's progress every 5 s, and before it forwards a `Compact`, which waits up to 0.5 s for that. After another compaction, an idle watch resumes if the new member [still has those revisions in memory](go-client.md#idle-watches-and-compaction). A watch of `clientv3` that cannot resume ends as compacted. Another client's whole stream ends with `Unavailable`, as it would with its member. |
| Callers that do not read | After 1 s the proxy buffers up to 1 MiB for such a watch stream, which is about 1,500 small responses. Beyond that it suspends each watch that gets an event, so that the stream holds no memory on the member, and resumes it once the caller reads. Such a watch ends as compacted if that event is compacted by then. |
| Calls that wait | Those that have waited for 2 s, as in an outage, share 512 MiB. Each counts 48 KiB and three times its request. A connection gets `too many requests` while it holds as much as is still free. Serializable ranges have another 512 MiB. Streams, logins, Lock and Campaign do not count. |
| Lock and Campaign | They [fail over](locks.md#failover). |
| `Observe`, `RangeStream`, `Snapshot` | They end with `Unavailable` if their member fails. So does an `Observe` whose caller is over 1 MiB behind and reads nothing for 1 s. So do two or more `RangeStream` calls that have been unread for 1 s, with those that their callers have queued, once a `RangeStream` or `Snapshot` of another connection has waited 1 s for its first response from the same member. |
| Members | The proxy reads the member list every 2 s, and adds the URLs that have the scheme of `--endpoints`. It drops one that has been neither listed nor usable for a minute, and logs why it cannot use a member. Callers get a list with the proxy's URL, so they stay with it. |
| Cluster | Calls go to [one cluster](go-client.md#choice-of-the-cluster), which `--cluster-name` and `--endpoints` decide. Each connection to a discovered address must report that cluster ID first. |
| Maintenance | `Status`, `Hash` and `Defragment` reach any one member. Connect directly to ask a particular one. |
| Fair shares | Members see each caller's user and connection. The memory share of a connection is common to all callers of one proxy. |

If the proxy is killed, its clients lose their connection, as they would to a member: writes in flight have an unknown outcome.

## Credentials

The proxy passes on each caller's token, and has no account. With authentication enabled it reads the member list with its certificate, or with the token of a recent call, renewal or new stream.
Without a certificate, a proxy whose callers only hold watches therefore finds no member that joins later.
A token stays valid on every member while a caller has a call or stream open with it, and for `--auth-token-ttl` after that. For this the proxy asks a member for a signed extension
three times per TTL, for up to 16,384 tokens. Revocations end an extended token like any other. Callers must log in again after a restart of the proxy, or if it reaches no member
for two thirds of the TTL.

`--cert` lets the proxy connect, but callers never act as the certificate's user: a call without a token is anonymous.
While authentication is disabled, a connection alone has full access, so members refuse the calls of a proxy with `--cert`, and end its streams.
Set `--share-certificate` if every process that can reach the proxy should have that access, as on a Kubernetes control-plane host.
A Unix socket in a private directory restricts who can.

A discovered member needs a certificate for its own host or for a host in `--endpoints`, such as the name of a Kubernetes Service.
python3-etcd3 sends tokens only over TLS, so it cannot use a password through the proxy, and the tests leave that combination out.

## Measurements

[The Go client's page](go-client.md#measurements) has the figures beside faults.

| Case | Added to a stale read at p50 (target 1 ms) | Peak resident memory (target 50 MiB) |
|---|---|---|
| On those virtual machines: 600 calls a second and 48 streams, beside 1x | 0.2-0.9 ms | 29 MiB |
| The same beside 2x | **1.1 ms** | 30 MiB |
| The same in an outage of the store, with 2,000 waiting calls | | 115 MiB |
| One 32-core AMD EPYC machine: 1,500 calls a second, and 1,000 watches on 100 connections | 0.42-0.55 ms | 41 MiB; **66-68** as `tailrace proxy` |

```sh
go test ./tests/proxy -run '^$' -bench ProxyCost -benchtime 1x    # the last row
```
