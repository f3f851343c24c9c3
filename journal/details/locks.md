# Locks, elections and start-up

## Cost

| Operation | Round trips | Measured |
|---|---|---|
| Lock or Campaign on a free name | 1, and 1 more without a lease | |
| The same under the caller's [request ID](#request-ids) | 2 more, one of them in the hand-off, and up to 3 for each earlier attempt that failed | |
| Hand-off through the Lock or Election service | 1: the release | 19.5-19.7 a second; 15.0-15.7 with 10,000 waiters and 1,000 observers |
| Hand-off through `concurrency.Mutex` | 3: the release and two default reads | 8.3-9.0 a second |
| `Leader`, the start of `Observe` | 1 | |
| Compare-and-swap on one key | 1 for each success, however many clients try | 18-20 successes a second from 32 clients |
| Listing 20 pages with default reads | 20 | 792-826 ms |
| The same with stale later pages | 1 | 91-109 ms |
| The same keys through `RangeStream` | 1 | 61-81 ms |
| Login | 1, and a password hash the first time | |

## Locks and elections

**Use the Lock and Election services** (`v3lockpb`, `v3electionpb`, or `/v3/lock/lock` over JSON) rather than
`concurrency.Mutex` and `concurrency.Election`. Both kinds use the same keys and exclude each other. The services hand
over twice as fast, and their work for one change does not depend on the number of waiters or on the name's history.
A client-side mutex reads all candidates for each attempt and each hand-off.

A waiting call whose token is revoked, as by `rotate-keys`, is refused at its turn. `clientv3` then logs in and calls again, at the end of the queue.

A lock does not stop a paused owner. Guard its writes with a transaction that compares the create revision of its key.

Compare-and-swap on one hot key is limited to one success per round trip, because each success invalidates
every attempt in flight. Spread a counter over several keys, or queue the writers with a lock.

## Calls that fail

Calls of Lock or Campaign with the same name and lease share one key. That key is deleted
once all those calls have failed, on whichever members they ran, and never while one has returned it or still may. This includes
a call that timed out during an outage of the store and commits after it, and one whose member restores, once that member serves again.

`concurrency.Mutex` is a plain transaction, which can commit after its deadline. A member therefore does not start a transaction
that creates an absent key with a lease if 10% or more of its recent writes took longer than the caller has left. The call then times out
without effect. `--lock-deadline-percentile` sets that threshold. Of 2,000 attempts on a free mutex, with deadlines of 0-250 ms:

| `--lock-deadline-percentile` | Acquired | Failed, but left as the owner |
|---|---|---|
| 0 (off) | 1,485-1,539 | 460-514 |
| 50 | 1,457-1,481 | 53-65 |
| 90 (default) | 1,308-1,384 | 4-9 |
| 100 | 1,266-1,282 | 1-7 |

An attempt whose timeout is below the threshold, here about 80 ms, does not succeed on a busy member. A timeout of 1 s or more is always started.

A failed call can still leave its caller as a candidate, and so as the owner, until its lease ends:

| Case | Affects |
|---|---|
| The response is lost, or arrives after the deadline | all |
| The member is killed during the call, or its process ends before it reaches the store again | all |
| The outcome of the write stays unknown for 10 minutes, or until the caller may no longer write the key | the services |
| Failed and waiting calls of one key alternate more than 64 times, and those wait for 17 more minutes | the services |
| The attempt is cancelled, its member restores, or its write takes longer than the threshold | `concurrency.Mutex` and `Election` |

**The remedy** is the same for all: after an error, either repeat the call with the same lease until it succeeds and then unlock,
or revoke the lease (`Session.Close`). `Mutex.Unlock` does nothing after a failed first attempt.
Do not use a service and a client-side mutex on one name with one lease: a member cannot see that the mutex relies on the key.

## Request IDs

All Lock or Campaign calls under one `tailrace-request-id` share one lease and one key, on any members.

| When the call is repeated | Result |
|---|---|
| The key waits or is the owner | The same key, once it is the owner. A proclaimed value stays. While a quota or NOSPACE refuses puts, `Unavailable`, and the key stays. |
| All earlier attempts have failed, and the key is deleted | A new key, at the end of the queue. It can be `AlreadyExists` if an attempt failed as the owner, and the member that deleted the key then fails or stalls. |
| An attempt has returned the key, and it was released since | `AlreadyExists`, or `lease not found` if the call's own lease has ended, without effect. |

Another name, lease or value under the ID is an error. A call can be repeated for 10 minutes; after that it never queues again. One with a lease of its caller then still [fails over](#failover) if its key remains, as after a crash of its member. If the key was withdrawn, as in a graceful stop, it gets `FailedPrecondition`: call again under a new ID.

## Failover

Through the [Go client](go-client.md) or the [proxy](proxy.md), a waiting Lock or Campaign moves to another member when its own fails. All attempts share
one lease and one key. Before the key is returned, the puts of the earlier attempts are revoked, so none can remove the key or create it again after Unlock.

The caller keeps its turn, unless the old member was still able to withdraw the key first, as in a graceful stop, or an attempt timed out in an outage of the store.
A Go client with several endpoints also fails over between proxies. It usually loses its turn then, because the member withdraws the key when the proxy's connection closes.
The proxy makes one attempt for each of that client's, which thus knows all their IDs. The call fails if the proxy ends before it has confirmed that, which it does as soon as it has selected a member, or under `WithRequestID` once the key is queued.
The Go client logs in again if its token has ended meanwhile. Through the proxy, a stock client whose token was revoked gets a timeout instead of a failover.
If a member is killed after the call has waited on it for more than 10 minutes, and the call later fails, its key stays until the lease ends.

## Start-up

A service that logs in, grants a lease, puts its key and lists a prefix needs four round trips, and one more for the login
that `clientv3` sends before each new stream.

To list a large prefix, use `RangeStream`, or read the first page with a default read and the later ones with
`WithSerializable()` and `WithRev(first.Header.Revision)`. The listing is just as consistent, and a member that lags
catches up before it answers. Then watch from the next revision.

Only a client's first login needs a [password hash](security.md#logins), which takes a core for tens of milliseconds; a member uses half of its cores for them.
A first login can therefore wait longer than `DialTimeout` when a whole fleet starts, so repeat `clientv3.New` until it succeeds.

4,000 services with distinct users, TLS and a TTL of 15 s, on seven members:

| Event | Result |
|---|---|
| All start at once | All are registered after 16-20 s |
| That start, a rolling restart, and then the loss of three members | No lost lease, and no refusal of a client that had logged in |

## Measurements

Ranges are from three runs on one 32-core AMD EPYC machine that also ran the store and the clients. The services ran
400 puts and 400 reads a second against members with `GOMAXPROCS=8`, not the reference load. One run of `tailrace bench services` beside that load,
on seven virtual machines, had the same results; the probe's write p99 was 1.3 s in the second in which the three members were lost. The other figures are from three idle members,
and a page is 500 values of 1,000 bytes.

```sh
go test ./tests/locks -run '^$' -bench . -benchtime 1x
```
