# Testing

## Model

`model/check.sh` needs [spin](https://spinroot.com) and a C compiler, and takes a few minutes and 2 GB. It searches these Promela
models exhaustively. It then drops each rule in turn, and requires a violation of the expected property.

| Model | Contents | States | Rules dropped |
|---|---|---|---|
| `log.pml` | 2 members, 3 positions, a window of 2. Racing and pipelined claims, unknown outcomes, late PUTs, a crash, hole filling, announcements that are lost, late or repeated, and barriers by probe and by token. | 5,045,577 | 10 |
| `prober.pml` | 2 positions, 2 reads. A probe that one member sends for another, with late messages, a restarted or restored requester, a lost pin and an unchecked tail. | 926,376 | 7 |
| `follower.pml` | 3 members in a ring, 2 epochs each. A read that is confirmed through a chain of parents. | 1,797,615 | 2 |
| `truncation.pml` | 2 members, 2 collectors, a segment of 2 positions. Pins, retirement, tombstones and deletion, with late PUTs and DELETEs, gaps in the markers, and a start on a copied disk. | 7,269,013 | 11 |
| `fingerprint.pml` | 3 processes, two of them with one member ID, and 3 claims each. Identification of the winner by an object's first 75 bytes. | 165,091 | 6 |
| `missing.pml` | 3 positions, a window of 2, both entry formats. A deleted entry, the survey of a member that starts or was paused, and a wrong witness. | 6,627,234 | 11 |
| `tail.pml` | 1 position, 3 concurrent requests of any delay. The age of 404s and surveys, and an entry that is deleted after the timeout. | 4,607,286 | 3 |
| `confirmation.pml` | 1 position. The reads of the retirement marker and `cluster.json` that confirm a claim or a fetched entry, with a missed pin and a deleted prefix. | 834 | 5 |
| `conflict.pml` | 1 position, a store that starts to overwrite. Comparison of responses, announcements and predecessors, with truncation, and the self-test. | 323,157 | 8 |
| `prefix.pml` | 3 processes, one on a replica of the prefix. Challenges, and links through a common peer. | 504 | 3 |
| `stray.pml` | 2 positions, a prefix that is initialised again under one member. Entries of another cluster. | 4,391 | 4 |
| `snapshot.pml` | 1 position, a process from a memory snapshot. Ownership of a batch, and the check of a pin. | 61 | 3 |
| `calendar.pml` | 1 batch, 1 request ID, any dates. Ticks of 2 members, and restores. | 963,660 | 6 |

`truncation.pml` shows that a pinned position never changes, which is what `log.pml` assumes. Checkpoints and leases are not modelled.

## Simulation

`internal/testing/simulation` runs 1 to 24 production replicas in one process: the log, the peer protocol, apply on Pebble, leases,
checkpoints, restores and truncation. Time, task order, the store, the peer network and the disks are simulated, so a run is a
function of its seed and of the source code.

```sh
go test ./internal/testing/simulation                                      # 189 fixed seeds
go run ./internal/testing/simulation/simulate -first-seed 1 -seeds 10000   # all cores; prints how often each rare branch ran
go run ./internal/testing/simulation/simulate -first-seed 75 -trace        # replays one seed, with every request and answer
go run ./internal/testing/simulation/simulate -scenario "deleted entry"    # only the seeds that end with this mistake
go run ./internal/testing/simulation/simulate -seeds 1000 -check-replay    # requires each seed to repeat exactly
```

Seeds from 1,000,000,000 have [followers](architecture.md#more-than-seven-members): 2 to 24 members in 1 to 5 zones, mostly with a smaller core, and also crashes of the whole core
and partitions between zones. After the faults, all members must follow one full core. Commit `2eb5d3e` passed all but one of 5,000 of them from 1,030,000,000, and 3,000 other seeds from 53,000,000. That one passes too since its fix.

A seed simulates about 20 s and costs about 0.2 s of CPU. It draws the member count, peers on or off, a segment of 4 to 64
positions, the PUT budget, the store's latency, the checkpoint interval, the first feature version (2, 4 or 5), whether an operator raises it, and a subset of these faults:

| Target | Faults |
|---|---|
| Process | Crash, clean stop, pause (also during a start, and until its log is truncated), a second process with the same name, a restore from a memory snapshot |
| Disk | Power loss, a crash between two file operations, wipe, wipe of all members, an old copy, a clone of a running member, a changed byte or a missing file |
| Clock | A rate of 0.5 to 1.5, jumps of up to a minute, wrong `Date` headers |
| Store request | Lost request, lost response, error before or after the commit, late PUT or DELETE, partial DELETE, slow request or response, 409, 503 |
| Store | Outage for one member or for all, in one direction or both; writes refused while reads succeed; latency spikes; a latency of up to 3.5 s |
| Peers | Loss, delay, duplication (also to a restarted process), reordering, one-way and two-way partitions |

A fifth of the seeds end with an operator's mistake:

| Mistake | Requirement |
|---|---|
| One entry, or all old ones, deleted while a member is paused, stopped or wiped; the newest entries deleted while one record survives | Every answer is right, and no deleted position is filled |
| A member record with a wrong position | No member stops, and all serve |
| The prefix deleted, or initialised again | All members stop, and none acknowledges a write that begins 2 s later |
| The store ignores create-only PUTs | All members stop in time, and one of a connected group within 5 s of the first overwrite |

The checkers trust no member. An oracle records the first object that the bucket ever held at each position, and applies those
entries to a second, in-memory implementation of the state machine.

| Property | Check |
|---|---|
| Promise 1 (durability) | Every applied entry and acknowledged write is in the bucket's gapless prefix. At the end all disks are wiped, and a member must rebuild the whole state. |
| Promise 2 (agreement) | Every applied entry, event, response and read equals the oracle's. State hashes are equal at each position. No member goes back in revision, even across a restart. |
| Promise 3 (fresh reads) | A barrier covers every entry that had committed when the read began, acknowledged or not. |
| Promise 4 (one winner, at most once) | No value is stored at two revisions, and no two transactions replace the same revision of a key. |
| Promise 5 (no answer without the store) | Every write and default read rests on a request to the store and a response from it, both after it began. |
| Lease safety | No expiry commits within a reported TTL, less the injected clock error, or within 1 s after an outage of 6 s or more that began within it. Only its renewer proposes the expiry of a lease within the failover or reconnect period. A member reports no more TTL than a lease has, whatever the date. A lease that is renewed through short stalls, or refused writes of one or all members, is never lost. |
| Dates | From feature version 5, no date compacts history or evicts a response, and the age clock equals the oracle's. |
| No false alarm | Without a mistake, no member stops, reports damage or suspects a witness. |
| Health | A member whose write times out with nothing committed reports itself unhealthy. |
| Lease expiry | Under those faults, an abandoned lease expires within its TTL, the interruptions and one grace period. Without a fault, a reported TTL is at most 2 s too low. |
| Request budget | In any 5 s, PUTs and repeated GETs of log objects stay within 1.5 times the budget, plus a burst of 16 for each replica. |
| Progress | Within 60 s after the last fault, every member answers a write and a read. From then, each lease expires within its TTL and the failover period, or the reconnect period if that is longer, plus one grace period, any write stalls of 1 s or more, and 3.1 s. Most seeds have periods of 3 s and 12 s. In a third of the seeds the peer links stay partitioned and lossy. No process exits. |

The simulation does not run the gRPC layer, watches, auth, the S3 client or the TLS transport. Its tasks switch only where they
block, so it finds no data races. Its load is too small to reach overload handling.

## Deliberate bugs

`go run ./internal/testing/simulation/mutate` compiles the simulation once for each bug in
`internal/testing/simulation/mutate/bugs.go`, and requires the expected checker to report it. A bug is a text substitution
that is applied through `go`'s `-overlay` flag, so none exists in the source tree or in a binary. The command also fails when a
substitution no longer matches the source. If another checker reports first, the expected one must report within 10 failed seeds.
`-bug NAME` runs a single one.

| Area | Bugs |
|---|---|
| Claims | A 412 or an unknown outcome counts as success; a write is acknowledged before a hole is filled; holes are never filled |
| Dates | History or responses age by the date; concurrent ticks all count; the date never moves back |
| Peers | A claim is announced before its response; an entry is assembled without its batches; any claim counts as the winner, whatever the object's first bytes are; a heartbeat or a peer's batch serves as a barrier |
| Reads | A probe or token from before the read is reused; a read precedes its barrier's entries; a failed probe counts as a 404; reads are local during an outage; a member serves before it has caught up |
| Followers | A parent's report serves as a barrier; a claim is passed down as an entry; a proof comes from earlier evidence; a follower never joins the core; its batches are dropped |
| Shared probes | A proof comes from a probe before the request, covers later reads, serves another process of the member, or comes from a prober without a pin |
| Truncation | The retirement check is skipped; an unconfirmed pin is used; a pinned segment is deleted; no marker is read after a missed pin; a start releases the pins recorded on its disk; a tombstone counts as an entry |
| Guards that miss | A claim or a probe precedes the survey; a missing entry counts as the tail; the tail is trusted after a pause; later entries, member records or second winners are ignored; the self-test is not repeated; a stalled member is healthy |
| Guards that fire falsely | Any later entry counts as proof; an entry names an uncommitted predecessor, or names one too early; an error of the self-test counts as evidence; truncation counts as damage |
| Checkpoints | The log is truncated without a checkpoint; a checkpoint omits the flush |
| Apply | Batches or request IDs are not deduplicated; a failed comparison is ignored |
| Leases | An expiry is unconditional; a renewal keeps the old timer; an outage counts toward the TTL; a slow renewal reports the full TTL; a reported TTL counts from apply, or from the member's start; each stall restarts the grace period; timers probe the store with reads alone; every member or none is the renewer; the failover period is halved or endless; the reconnect period is skipped; logged ages are ignored |

## Fault tests

`tests/faults` records what `clientv3` clients send and receive, and `internal/testing/historycheck` applies the checks that
[Guarantees](guarantees.md) names. Neither is part of the `tailrace` binary.

```sh
go test ./tests/faults                                                     # each fault once, 3 or 4 members
go test ./tests/faults -run Random -v -timeout 0 -random-faults 30m        # overlapping faults, 10 members; twice 30 minutes
```

| Faults | |
|---|---|
| Processes | SIGKILL of one or all, SIGTERM, SIGSTOP of all but one, a wipe of one zone or of all, two members under one name |
| Across a truncation | SIGSTOP, a restart on an old disk, a member cut off from the store |
| Peer links | One member isolated, all links cut, links cut in one direction |
| Store | Total outages; up to 15% each of unknown outcomes (late PUTs and DELETEs included), status 409 and status 503 |

The random test has three followers (`-members`), a recovery window of 3 s and a prefix quota. It also exhausts a quota, rotates the keys, and ends with
`tailrace verify`. `-preset r2` selects a [store's behaviour](development-store.md#presets), and `GOFLAGS=-race` also instruments the members.
`TestOverlappingFaultsWithAuthentication` is a short form that always runs, with two followers, rotations and a proxy.

The workload `keys` has quiet phases and open-loop arrivals, so requests queue at a paused member. It has one plain client for each
member, one for all members, and one with the [interceptors](go-client.md). They send puts, deletes, transactions, conflicting
swaps, repeats of one request ID on several members, and default, stale and past reads. They also watch, compact, and renew
leases around the moment of expiry.

Each put has a unique value, so the watch events show whether and where a timed-out write committed. Porcupine then
checks each key, and the other checks relate the keys by revision. A run also fails if too few operations succeeded,
if a watch ends with an error, if a member refuses a token without an expiry, a revocation or a recorded rotation, if it does not serve again after a fault, or if a member exits or logs an error. A failed run keeps its history and logs.

| Further workload | Requests | Compared with |
|---|---|---|
| `locks` | Three candidates each for a lock and an election, with a random member for every call. They repeat abandoned calls, let leases expire, and write with their tokens during and after their ownerships. Others call `Leader` and `Observe`, or fail all their calls just before the lock is released. | The oldest candidate at each revision, from watches, and the times at which clients held the lock |
| `range-deletions` | Fills a range (`-range-keys`, 20,000), partly under a lease, and deletes most of it while puts race. Then puts, deletes and revokes the lease inside it, and fills it again. Reads counts, keys, past revisions and attached keys, and watches. | A replay of the writes, each of which is repeated under one request ID until it is acknowledged |
| `access` | Adds users and takes their access away in five ways. Each user keeps logging in, reading and writing on every member, and has a watch across the revocation. | The times of each grant and revocation |

`TestRollingUpgrade` runs `keys` and `locks` while it replaces the members of the previous release, rolls one back, and raises the feature version.
`tests/identity` starts members on copies and replicas of a prefix, on copies of a data directory, and under one name.
`TestReleasesGiveEqualResponses` sends random requests, refused ones and changes of access included, to a member of the previous release and one of this build on one log, and compares responses and hashes.
Tests build earlier releases from the git history. Without it they are skipped, unless `CI` is set.

`TestFaultsThroughProxy` also records a stock client and the Go client through a [proxy](proxy.md), and kills it. The flag `-through-proxy` adds a proxy to the other fault tests, and routes
`tests/kubernetes` and `tests/clients` through one. `scripts/test-clients` repeats the Node.js, Python, Patroni and kube-apiserver suites that way, with TLS to the members, and with authentication for Node.js and Patroni. `faultcheck record` has `--proxy-endpoint`.

### On a running cluster

`faultcheck` runs the same workloads and checks against any endpoints while you inject faults. It writes below a new
prefix in `/faults/` and leaves those keys behind. Every member must serve at the start and at the end.

```sh
go run ./tests/faults/cmd/faultcheck record --endpoints HOST1:2379,HOST2:2379,HOST3:2379 --duration 5m
go run ./tests/faults/cmd/faultcheck check history.json.gz --restarts HOST2:2379=2027-03-01T12:01:30.5Z
```

`--workloads` defaults to `keys,locks`; `range-deletions` can be added. They take `--cacert`, and the `--user` and `--password` of a user with the role `root`.
`--workloads access --root-password PASSWORD` runs alone
and needs a cluster of its own, because it adds the user `root` and leaves authentication enabled.

With `--store-endpoint`, it also injects outages and request failures into a [development store](development-store.md). Only then
does it know of outages and check them. It learns of restarts only from `--restarts`: each is a time, by the
recorder's clock, at which no process served that endpoint. It does not learn of `rotate-keys`, so run none during the workload `access`.

`journal/fault-run-17d1b1a.md` in the source tree reports the last run on separate machines, which preceded release 0.2.

## Comparison with etcd

`tests/etcd` is a separate Go module that embeds etcd 3.7.4. It sends the same random requests,
invalid ones included, to etcd and to three Tailrace members, and requires equal responses, errors
and watch events. It also runs `etcdctl`. `tests/scenarios` restates publicly reported failures of
etcd and compatible stores as tests.

```sh
go -C tests/etcd test .                                   # one seed
go -C tests/etcd test . -run Random -seed 100 -seeds 40   # seeds 100 to 139
```

## Stored formats

Each directory in `tests/compatibility/testdata` holds a bucket, a data directory and a backup that one release
wrote, with their expected contents. The bucket has two checkpoints, a truncated log, and every kind of command
both below and above the checkpoints. The tests replay it to the recorded state hash, serve from each of the
three, and compare keys, history, leases, request IDs, users and settings. They set the store's clock to 1 s or
20 years after the last entry, so the date does not matter.

| Fixture | Also holds | Further test |
|---|---|---|
| `0.1` | Feature version 1 | Raises the feature version, deletes 10,000 keys, and restores from an old and a new checkpoint |
| `0.1.1` | Finished and unfinished [large deletions](storage.md#large-deletions), saved checkpoint hashes and an interrupted upload | Continues the upload, and restores from it |
| `0.2` | The same at feature version 3, with prefix quotas, a user's rate and a withdrawn Lock call | Continues the upload, and restores from it |
| `0.3` | The same at feature version 4 | Continues the upload, and restores from it |

`tests/compatibility/recordedlogs` protects the apply rules. It replays random and scripted logs of each released
feature version, and compares the state hash, the responses and the error texts after every entry.

Never modify or remove a fixture or a recording. A release that changes a format, or adds a feature version, adds its own:

```sh
go test ./tests/compatibility -generate 0.4
go test ./tests/compatibility/recordedlogs -record 5
```
