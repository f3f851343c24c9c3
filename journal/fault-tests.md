# Checking histories of real processes

## Problem

The simulation runs the replica, but not the sockets, the S3 client, the gRPC server, the watch hub, `clientv3` or a real
SIGSTOP. Those need a record of what real clients saw, and a checker that shares no code with the server.
[Guarantees](../docs/guarantees.md) lists the promises and the check of each.

## Decisions

The rejected options below were reasoned about, not built.

**Timed-out writes.** Such a write may commit at any later time. Left open for Porcupine, each one doubles the search, and
a run has thousands. So each put has a unique value, and the union of all watches says whether and at which revision it
committed. A deletion names no request; it goes to the earliest unacknowledged delete of its key, which fits whenever any
does. Reading the history once at the end was the alternative, but it would forbid compaction during the run. The union is
not trusted: every watch must equal it, every acknowledged write must be in it, every event needs a cause, and every
response must match it.

**Porcupine's search.** After a pause, dozens of reads on one key are concurrent, and a write that the search tries too
early makes it visit every subset of them. Revisions already fix the order of writes and reads, so the model accepts an
operation only at that index. This is also stricter: a linearization that contradicts the revisions is refused. A search
that times out counts as a violation.

**Open-loop arrivals.** With a fixed set of workers, all are stuck in old calls soon after a pause or an outage begins. The
requests that matter begin *during* the fault.

**Waiting for progress.** A fault ends when the members that should serve have acknowledged writes, or when the log has been
retired past the paused member's pins. That tests liveness, and it holds on a slow machine: the short run passed on two
cores of a machine with a load average near 80, in 90 s.

**Lease times** count from the call of a renewal. Counting from the response, as `clientv3` does, cannot hold if the member
pauses before it sends the response.

**Member logs.** A member repairs a wrong hash or a damaged file by itself, and the history would look clean. So an error
in a log fails the test.

## The checks can fail

`internal/testing/historycheck` has 41 defective histories, at least one for each check. Five bugs were also put into the product, one
at a time, and the short run caught each on its first try:

| Bug | Violations |
|---|---|
| `Barrier` returns at once | linearizability 8, revision order 184, store outages 128 |
| A member serves before its first barrier | monotonic sessions 29, catch-up after restart 47 |
| Request IDs are never found | linearizability 8, no spurious events 137, at most once 288 |
| Leases expire 0.7 s early | leases 18 |
| The collector ignores pins | nine checks, among them durability 146 |

## Runs

No run had a violation. Separate machines: seven 4-core members in three zones, a store at 20-80 ms, `faultcheck` at 1,000
arrivals a second, and `tailrace bench` on 200 MB as background load. Faults: kills, pauses, wipes, power loss of members and of the store,
partitions (also one-way), the loss of a zone, wipes of all members, store outages, and skewed clocks.

| Run | Length | Acknowledged writes | Unacknowledged writes that applied | Default reads | Calls in store outages |
|---|---|---|---|---|---|
| Separate machines, 0.25x, checkpoints every 8 s, retention 10 s | 330 s | 90,974 | 4,621 | 113,741 | 13,436 |
| Separate machines, 0.3x, default settings, 33 random faults | 500 s | 106,570 | 6,924 | 135,685 | 22,310 |
| Separate machines, 0.3x, checkpoints every 8 s, retention 10 s, after `internal/api/transport` replaced the server of grpc-go | 330 s | 74,117 | 4,670 | 92,644 | 10,073 |
| `TestRandomFaults`, segments of 16 | 344 s | 60,340 | 2,347 | 79,452 | 0 |
| `TestRandomFaults` | 400 s | 62,088 | 2,981 | 83,485 | 6,442 |
| `TestRandomFaults` | 401 s | 52,939 | 1,917 | 72,544 | 991 |
| `TestRandomFaults`, `-race` | 310 s | 32,656 | 2,523 | 46,841 | 0 |

## The final check

A checker that had written none of the code repeated the runs with default settings under the full reference load (1 GB, four
generator shards), on 8-core machines. The next section has the commands, apart from the durations. The second run continued on
the first run's bucket and disks.

| | `e1c3212`, 720 s | `9f95491`, 400 s |
|---|---|---|
| Violations; wrong answers in `tailrace bench`; errors in logs | 0; 0; 0 | 0; 0; 0 |
| Acknowledged writes | 172,573 | 62,014 |
| Unacknowledged writes that applied | 8,028 | 4,544 |
| Default reads | 215,476 | 75,380 |
| Calls in store outages | 32,664 | 20,487 |
| Restarts of members | 14 | 18 |
| Successful writes and reads a second in `tailrace bench`, of 9,000 and 60,000 | 8,206 and 55,308 | 5,568 and 37,826 |
| Last retired segment shortly afterwards | 14 | 33 |
| Start with an intact disk | 1-3 s | 2-13 s |
| Start with an empty disk | 32-41 s | 62-125 s, for a checkpoint of 3.4 GB (1 GB of data and its history) |
| No acknowledged write after the wipe of all members | | 67 s |
| Faults only in this run | Wipe of one member, SIGTERM, partition by zones, a zone cut from the store, the store's clock 2 minutes back | Restart on a disk from before a truncation, wipe of all members |

`faultcheck` knows neither of restarts nor of the store's power loss, so by itself its check "catch-up after restart" has
nothing to check. A throwaway program added both to the histories from the times in the process logs, and ran the checks again.
It also listed each member's gaps of over 4 s between acknowledged writes. Peer partitions alone caused none, but raised the write
p99 to about 0.6 s, and to 1.6 s just after a cut.

Limits of these runs: the store's power loss dropped unsynced writes in only 10 of its 32 directories, because the rest were on a
second disk. At the end of the second run two members were still restoring when `tailrace bench` compared hashes, so it compared
five; `faultcheck` waited and compared all seven. No member was paused for longer than the default retention.

Not covered: authentication, the Lock and Election services, and a real S3 bucket.

## The check after the last fix

`4a7d3b3` added value blocks to the validation of a table before its upload. Another checker that had written none of the code
repeated the full-load run once on that commit, for 360 s, on a new bucket. There was no violation in the 14 checks, no wrong answer and no
error in a log, and both tools compared the hashes of all seven members.

```sh
faultcheck record --endpoints $ENDPOINTS --duration 360s --rate 1000 \
    --store-endpoint $STORE --store-fault-interval 45s --access-keys m0,m1,m2,m3,m4,m5,m6
tailrace bench --endpoints $ENDPOINTS --data-size 1GB --request-ids --duration 338s --warm-up 2s \
    --memory-limit 24GB --shard 0/4 --start-time $START       # also shards 1 to 3
```

The history had 83,068 acknowledged writes, 4,849 unacknowledged writes that applied, 104,186 default reads, 61,632 stale reads, 920,688 watch
events and 291 lease expiries. Of the reference load, 91% of the writes (2.7 million) and 89% of the reads (18 million) succeeded. Starts took 1-2 s with an
intact disk, and 12-32 s with an empty one, for a checkpoint of 0.6-1.2 GB.

| Second | Fault | Gap in acknowledged writes |
|---|---|---|
| 28-155 | One clock an hour ahead (until 130), one an hour behind | |
| 35 | Power loss of all members | 5 s on all |
| 45-60 | Total store outage | 16 s on all |
| 62-92 | Pause of one member | 33 s on that member |
| 70 | Wipe of another member | 16 s on that member |
| 105-120 | Peer links cut in one direction, with failing store requests | None over 4 s |
| 145-170 | All peer links cut, with a store outage of 7 s for some members | 7 s and 9 s on two members |
| 195-215 | A zone cut off, and wiped at 200 | 39 s and 44 s on its two members |
| 210-216 | Total store outage | 7 s on all |
| 230 | SIGKILL of one member | 5 s on that member |
| 255 | Power loss of the store, then failing store requests | 7 s on all |
| 290-302 | Pause of six members | 13-14 s on those six |
| 314-329 | Store outage for some members | None over 4 s |

The checks also passed with the 11 restarts and the store's power loss added to the history, which then had 17,337 calls in store outages.
`tailrace bench` completed 7,909 writes and 53,377 reads a second. The logs show seven uploads, of 0.3-2.1 GB in total size and 12-48 s each,
and no failed one, so the new validation refused no intact table. Two wiped members restored an incremental checkpoint written under
load, and one a checkpoint of the preload.

Limits of this run: no truncation, no damaged file, and the store's power loss again affected only 10 of its 32 directories. Recovery was
faster than in the run of `9f95491`, but with smaller checkpoints and fewer faults, so the times do not compare the commits.

**The fix, reviewed.** In Pebble 2.1.7, `ValidateBlockChecksums` reads every kind of block in `Layout` except the value blocks and their
index. `Layout` itself reads the index, and the fix reads the blocks. Its test fails without the fix. That test stops at the footer; a
throwaway variant flipped each of the footer's 488 bits, and `ValidateFile` refused every one. Two limits remain. A file that is identical to
the parent checkpoint's is reused without validation, so the fix does not find damage that an earlier build had uploaded. And validation and upload
are two reads of the file, so damage between them is not detected.

## Findings

Two further runs, both with clean histories, timed out waiting for a truncation.

**The collector's rate.** The collector takes four round trips for each
segment, one segment after another: 0.37 s at 20-80 ms with 11% of requests throttled. Segments of 16 positions filled in 0.08 s, so it
fell ever further behind. That is a defect of the test's setting, as a default segment has 1,024 positions. The random test now uses
256, with the same waits and checks. The short run keeps 16 on a faster store.

**Back-off after status 503.** With 10% of requests throttled and 10% of claims refused with 409, the log fell to 3-30 positions a
second, and did not reach the end of the awaited segment within the two minutes. Members slow down by 1.25 for each 503 and recover by 0.97 for each
answer, and the injected 503s do not stop when they slow down. Writes kept succeeding. The wait had mixed a precondition
with the promise. It now requires that the log keeps growing, and then that the truncation follows within two minutes. With the same store settings the fault then took nearly five minutes, and passed.

**A member that had lost the store but followed its peers** never gave up pinning a segment that the log had passed. Its
retry loops grew by one for each segment (52 after 15 s, with segments of 16), and each attempt left a file in `pins/` until the
store returned. The log now cancels those attempts.

**Such a member can start a checkpoint** through its peers. It cannot upload, so checkpoints and truncation wait for the
takeover. That costs only time.

**The replaced wait, reviewed** (`0a09405`). The final condition and its two-minute limit are unchanged, and every member must still
acknowledge writes afterwards. It drops only an incidental lower bound on the log's rate, which is no guarantee.

**A paused member caught up without a restore.** The short run timed out once, with a clean history, waiting for a member to restore
after a pause across a truncation. Peers send for 3 s before they drop a silent connection, and the truncation had passed fewer
entries than that, so the member could catch up from its socket buffers. The same queue also carried it past its pins, which
had made the test blind to the collector. The test now cuts the member's peer links when it pauses it.

| Peer links of the paused member | Runs that caught "the collector ignores pins" |
|---|---|
| Left open | 0 of 3 (one of them did not finish) |
| Cut after 0.5-2.5 s | 0 of 1 |
| Cut at once | 3 of 3 |

**Frequent restarts delay checkpoints.** In the second final run no checkpoint was uploaded for over 8 minutes, in which all members
were restarted three times. An upload of 1.9-2.5 GB takes 90 s, and a restart of its author abandons it. Wiped members then
replayed up to 18,600 entries, which took up to 67 s under load. That costs only time.

## Locks, access and large deletions

The first workload covered none of these. Each now has its own, with 25 further defective histories.

**Locks** have two independent checks: the oldest candidate at the response's revision, from watches, and the clients' own times. A tenure
counts from the response until the call of the release or the earliest end of the lease. Candidates repeat abandoned calls with the same lease, as client libraries do.

**Access** needs a cluster of its own, because `tailrace bench` cannot authenticate. Changes are repeated under one request ID until they are
acknowledged, so a late grant cannot follow its revocation. `invalid auth token` never counts against a grant, as it is also the error of an expired token.

**Deletions** would add millions of events to the history. Their writes are also repeated until acknowledged, so a replay gives every revision, and
a watch keeps only a count and two checksums for each. The tests lower the deferral threshold, so that a deletion stays unfinished for hundreds of entries.

| Bug put into the product | Violations in the short run |
|---|---|
| A candidate ignores a predecessor whose key was rewritten | mutual exclusion 71, fencing 142 |
| `Leader` reads without a barrier | leader order 53 |
| `Proclaim` and `Resign` do not compare the token | fencing 13 |
| `Authenticate` has no barrier | revocations 14, grants 1 |
| A watch outlives its permission | revocations 50 |
| A deferred deletion leaves the counts at the ends of its range | atomic range deletions 890, and 13 other checks |
| A deferred deletion publishes no event | range deletion events 7 |
| A deferred deletion detaches a key that was put again with the same lease | None at first. Atomic range deletions 9, once a lease lasted several rounds |

**Two holders of one lock.** A failed `Lock` or `Campaign` removed its key if no later put had changed it. When its put reached the log *after* that
of its own retry, it could remove a key that the retry had just returned as the owner. A forced ordering lost the lock in 16 of 20 rounds, and
the short run then showed two leaders at once in two of three clusters, on two busy cores. `553bbd1` fixed it.

**A dropped checkpoint was logged as damaged.** With a checkpoint every 500 ms, both that a wiped member had listed were dropped before its record
held them. It restored a newer one a second later, but the errors in its log failed the test.

**Sustained throttling stopped writes.** A random run drew 12.4% of status 503 and 12% of unknown outcomes. At about 12% the back-off's factors cancel, so
it can stay near its maximum. The log fell to 1.5 positions a second, and for 7 minutes every member's checkpointer repeated one proposal, some of which had long been
applied. Write latency grew steadily while the read p99 stayed near 0.5 s, so writes waited for more than the next position. A member cut one batch for each position, but
batches close every 0.5 s and positions opened only every 0.7 s, so its queue grew until writes timed out. Since `96220a9` it cuts all waiting batches, up to the
target size of one. `TestWritesKeepUpUnderSustainedThrottling` is the regression test, and fails on the fix's parent.

The checker of the next section confirmed the fix with three alternating runs of each build, on a shared 32-core machine with a load average of 13-26:

```sh
tailrace dev --members 7 --store-port $PORT
tailrace bench --endpoints $ENDPOINTS --keys 10000 --clients 70 --write-rate 100 --read-rate 100 --watches 0 \
    --duration 100s --warm-up 2s --request-timeout 10s
curl -X PUT 127.0.0.1:$PORT/_control/faults \
    -d '{"latency":"uniform:20ms-80ms","unknown_rate":0.12,"conflict_rate":0.012,"throttle_rate":0.125}'   # when the warm-up ends
```

| | `1b9428f`, the fix's parent | `8022841` |
|---|---|---|
| Failed writes, of about 10,000 | 4,249; 2,281; 4,615 | 0; 0; 0 |
| First timeout, within 5 s | 65 s; 80 s; 55 s | None |
| p50 of successful writes, ms | 2,720; 2,851; 2,753 | 336; 328; 332 |
| p99 of successful writes, ms | 6,947; 6,947; 7,078 | 729; 729; 729 |
| Longest gap between acknowledged writes | 32 s; 10 s; 28 s | 0.7 s; 0.7 s; 0.8 s |
| Read p99, ms | 451; 389; 430 | 348; 360; 401 |

No run had a wrong answer. These runs are too short to show that checkpoints complete under such throttling.

**A false alarm.** A random run reported four keys missing from a lease on all members. The last bug of the table was being tried at the same time, and
all tests of one checkout share one binary, so the members, which were all restarted then, had run it. The four keys are those that it detaches, and a directed
test on a clean build lost none in 30 rounds. Try such bugs in a separate checkout.

## The check of `8022841`

A checker that had written none of the code ran all four workloads once, for 520 s, under the reference load and on a new bucket.
It had twelve generator shards. There was no violation, no wrong answer and no error in a log.
The history had 101,309 acknowledged writes, 5,711 unacknowledged writes that applied and 130,196 default reads. The reference load completed 6,955 writes and
47,373 reads a second. Starts took 1-6 s with an intact disk, 20-24 s for one or three wiped members, and 51-57 s for all seven.

| Second | Fault | Gap in acknowledged writes |
|---|---|---|
| 25-225 | One clock an hour ahead, one an hour behind | |
| 32-38 | SIGKILL of one member | 12 s on that member |
| 46-52 | Total store outage of 4 s, then power loss of all members | 9 s on all |
| 70-100 | Pause of one member, with failing store requests from 95 to 109 | 36 s on that member |
| 78 | Wipe of another member | 28 s on that member |
| 110-125 | Peer links cut in one direction | None over 4 s; write p99 0.4-1.2 s |
| 125-150 | All peer links cut, and power loss of one member | 9 s on that member; write p99 0.6-0.7 s |
| 153-158 | Store outage for some members | None over 4 s |
| 165-190 | A zone cut off, and wiped at 175 | 49-52 s on its three members |
| 204-207 | Total store outage | 3 s on all |
| 245-260 | All members cut from the store, then failing store requests until 263 | 16 s on all |
| 275-287 | Pause of six members | 13 s on those six |
| 298, 308 | SIGTERM of one member, then SIGKILL of all | 6 s on all, 18 s on the first |
| 335 | Wipe of all members, with a total store outage from 356 to 361 | 55 s on all |
| 440-465 | Partition by zones, SIGKILL of one zone, and a store outage of 7 s for three other members | 10-11 s on the killed two, 8-9 s on those three |
| 478 | Power loss of all members | 6 s on all |
| 505-514 | Total store outage | 10 s on all |

**The faults took effect.** The history has the gaps above, and the logs show the skewed timestamps, the peer timeouts and 11 restores for 11 wipes.
The recorder does not know of partitions, so the one from the store was added to the history as an outage afterwards. The checks passed again, with 24,968
calls in outages instead of 13,578. A lease with a TTL of 10 s, whose
renewals were attempted throughout, survived every fault.

**A second check of the history.** A throwaway script that shares no code with `internal/testing/historycheck` found no default read or write below a revision returned before its call (repeated
requests aside), no acknowledged put missing from the watches, no value applied twice, and no read or watch that disagreed about a key at a revision.

**A wiped author tried to continue its checkpoint.** The logs have one warning that is not a store retry: `checkpoint failed`, because a file `has other content from before a restart`.
A member keeps its ID across a wipe, so it continued its pending upload from a restored database, which used the same file name for other content. The create-only
PUT refused that after 45 s, and the checkpoint was cancelled. Reuse compares checksums, so this costs only time. With the restarts, no checkpoint was published
from second 264 to second 570. The last one was continued after the power loss and verified, but no member restored it.

**A peer with store access does not always help.** During the partition by zones, three members lost the store. Each still reached a peer that had it, and yet none acknowledged a write for
8-9 s. The same kind of outage at second 153, with all peer links up, caused no such gap. The guarantee says only that such a member *may* keep serving; the cause was not investigated.

**Refusals.** The reference load had 2.6 million errors `too many requests` and 4.7 million timeouts. The recorder's refusals were concentrated in and just after outages. The generators' scheduling
lag had a p99 of 565 ms, so this run is no latency measurement.

## The check of `db87e53`

This commit has the ranged GETs, the relay of entries, the batched reads of client sockets and the paced file writes. A checker that had written none of
the code repeated the schedule of `8022841` once, on a new bucket, with nine generator shards. `docs/guarantees.md` of commit `2078348` has the commands,
the counts and the limits. There was no violation, no wrong answer and no error in a log. The recorder draws its store faults at random, so they overlapped
other faults than before, and the recovery times do not compare the commits.

| Second | Fault | Gap in acknowledged writes |
|---|---|---|
| 24-225 | One clock an hour ahead, one an hour behind | |
| 32-38 | SIGKILL of one member | 11 s on that member |
| 46-52 | Total store outage, and power loss of all members at 48 | 8 s on all, up to 12 s on single members |
| 70-100 | Pause of one member, with failing store requests from 97 to 106 | 42 s on that member |
| 78 | Wipe of another member | 49 s on that member |
| 110-125 | Peer links cut in one direction | None over 1 s, apart from those two members |
| 125-150 | All peer links cut, and power loss of one member | 10 s on that member |
| 151-164 | Store outage for at least four members | 1.4 s on all, up to 3 s on single members |
| 165-190 | A zone cut off, and wiped at 175 | 59-62 s on its three members, which includes the next outage |
| 210-217 | Total store outage | 8 s on all |
| 245-260 | All members cut from the store, then failing store requests from 262 to 268 | 15 s on all |
| 275-287 | Pause of six members | 13 s on those six, 2 s on the seventh |
| 298, 308 | SIGTERM of one member, then SIGKILL of all | 5 s on all, 18 s on the first |
| 313-324 | Store outage for at least two members | 0.3 s on those two |
| 335 | Wipe of all members, with a total store outage from 369 to 373 | 38 s on all, up to 46 s on single members |
| 418-430 | Failing store requests | None over 2 s |
| 440-465 | Partition by zones, and SIGKILL of one zone | 9 s on the killed two |
| 475-482 | Store outage for at least two members, and power loss of all at 478 | 6 s on all, up to 9 s on single members |

**The faults took effect.** The history has the gaps above, and the logs show the skewed timestamps and 11 restores for 11 wipes. With the partition from the
store added to the history as an outage, the 19 checks passed again, with 20,166 calls in outages instead of 9,752. A lease with a TTL of 10 s, whose renewals were
attempted throughout, survived every fault. `faultcheck` has no check that members serve without peer links, so that was counted in the history: each
member acknowledged at least 966 writes while all links were cut.

**Members without the store kept serving through their peers.** The recorder does not log which members it cuts off, so the table has those whose
logs show failed store requests. It counts the recorder's calls that began and succeeded inside the interval.

| Second | Members without the store | Acknowledged writes on each | On each other member | Default reads on each | Longest gap in writes |
|---|---|---|---|---|---|
| 151-164 | 4 | 706-746 | 650-715 | 438-483 | 3.0 s |
| 313.5-323.9 | 2 | 527-542 | 455-550 | 358-360 | 0.3 s |
| 474.8-477.4, until the power loss | 2 | 98-101 | 93-112 | 54-72 | 0.3 s |

The first outage began a second after the peer links were restored. Its gap was at its start and affected the members with the store too; the cause was not investigated.
No partition was active in any of the three. So this run did not repeat the stall of `8022841`, which had a store outage *during* the partition by zones, and it
does not show that the relay (`d805b7d`) fixes that case.

**A wiped author again tried to continue its checkpoint.** As with `8022841`, the only warning that is not a store retry is `checkpoint failed`, 40 s after the
member resumed the upload. No checkpoint was uploaded from second 273 to second 544.

**Refusals.** The reference load had 1.9 million errors `too many requests` and 3.8 million timeouts, and the generators dropped 34,846 requests at their limit of calls in flight.
Thirteen of its leases expired without a timely renewal, and none within the TTL of an acknowledged one. While six members were paused, the seventh
acknowledged 260 of the recorder's writes and refused 263.

## The check of `9cdbaaa`

Since 0.1.2 the log, apply, leases, locks, admission and the transport have changed, and the proxy is new. A checker (a model) that had written none of the code
made two rehearsals and a final run, each once and on new prefixes. The final run's commands, counts and limits end this section.

Three things differ from the earlier runs. `--log-retention 20s` makes truncation overlap the faults. Under the reference load that gave only six checkpoints, so
a second cluster with segments of 64 and a checkpoint every 10 s runs the same workloads. And store faults follow a fixed schedule through the control endpoint, so that
they overlap chosen faults; their intervals, and the times at which members and proxies were down, were added to each history before a second check.
Besides the checks, a run requires equal hashes, a passing `tailrace verify`, no exit of a member by itself, and no report of a contradiction.

| | `0a7f487` | `c27bba4` | `9cdbaaa`, proxies with the fix below |
|---|---|---|---|
| Schedule | The first 330 s, without a proxy | 540 s | 540 s |
| Result | Passed | **Failed:** the watch through the proxy ended | Passed |
| Violations (main, second, access) | 0, 0, 0 | 0, no history, 0 | 0, 0, 0 |
| Acknowledged writes, default reads (main) | 60,286; 78,285 | 96,329; 127,946 | 101,447; 136,469 |
| Reference load, writes and reads a second | 6,423; 45,855 | 6,420; 47,091 | 6,698; 49,196 |
| Wrong answers, unequal hashes, failures of `verify`, exits, contradictions | 0 | 0 | 0 |
| Errors in the members' logs | 1 | 2 | 1 |
| No acknowledged write after the wipe of all | 36 s | 45 s | 32 s |

| Second | Fault | Gap in acknowledged writes (final run, main cluster) |
|---|---|---|
| 20-200, 345-490 | One clock an hour ahead and one an hour behind; then another ahead | |
| 25-165 | Pause of one member | 163 s on that member |
| 30-34 | SIGKILL of one member | 9 s on that member |
| 40-48 | Total store outage | 9 s on all |
| 50, 150, 320, 450 | SIGKILL of the proxies | None over 3 s beyond those of the members |
| 55 | Wipe of one member | 32 s on that member |
| 60-75 | The store refuses all writes | 16 s on all |
| 80-100 | Peer links cut in one direction, with failing store requests from 85 to 97 | None over 3 s |
| 100-125 | All peer links cut, power loss of one member, and a store outage of 7 s for two others | 6 s and 9 s on those members |
| 125-140 | The store's packets to three members are lost | None over 3 s |
| 145-160 | The store refuses the writes of three members | None over 3 s |
| 170-190 | A zone cut off, and wiped at 178 | 57 s and 73 s on its two members |
| 195-205 | All members cut from the store | 11 s on all |
| 210-220 | Pause of six members | 11-12 s on those that served |
| 225, 230 | SIGTERM of one member, then SIGKILL of all | 4 s on all |
| 245 | Power loss of all members | 5 s on all |
| 255 | Power loss of the store's machine; the main cluster's objects kept their page cache | None over 3 s |
| 265 | Wipe of all members, with a total store outage from 275 to 279 | 32 s on all, up to 41 s on single members |
| 335-387 | SIGKILL of one member, failing store requests, a partition by zones from 353, SIGKILL of a zone at 360, and a store outage for two members from 372 to 380 | 37 s and 8 s on the killed two |
| 385-480 | One member down, then started on its old disk | 105 s on that member |
| 395-415 | The store does not answer writes, and one member restarts | 21 s on all |
| 425-475 | Pause of one member; the packets of three others to the store are lost from 430 to 442 | 58 s on the paused member |
| 445-460 | Total store outage, in which one member is wiped | 16 s on all, 85 s on that member |
| 494-506 | The store's date an hour ahead, and power loss of all members at 498 | 10 s on all; two members acknowledged nothing before the next outage |
| 510-516 | Total store outage | 7 s on all |

**A proxy that started during a store outage ended its callers' watches.** Both recorders of keys in the second rehearsal waited in their last step. The first guess,
a request ID that the jump of the store's date had made too old, was wrong. A goroutine dump of the second cluster's recorder, which cost its history, showed nine of ten permanent watches.
In the main history the missing one is that through the proxy, and its last response precedes the SIGKILL at second 450. Until it had read the current revision, a new proxy refused every
call after 5 s with `no leader`. `clientv3` resumes a watch after any other `Unavailable`, but ends it on that one. No answer was wrong, and none of the 20 checks
reports a watch that merely ends; the recorder's last step does. `TestFaultsThroughProxy` kills the proxy only while the store is reachable. Now only calls with `hasleader` get
`no leader`. `TestProxyRestartDuringStoreOutageEndsOnlyLeaderWatches` fails without the fix, and the recorder logs the error that ends a watch. The checker wrote this fix, so the final
run, with the unchanged schedule, is not independent of it.

**A resumed member names the wrong cause.** In all three runs the member that was paused for 140 s logged the error `the member cannot keep up with the log`, with the advice to check its disk and CPU.
It sent its clients away and caught up, in 13 s in the final run. The second rehearsal also had that error on a member of the second cluster, just after the pause of six.

**A wiped author still tries to continue its checkpoint.** As with `db87e53`, both long runs have one `checkpoint failed`, for a file with `other content from before a restart`.
In the final run the main cluster uploaded no checkpoint from second 190 to second 491, so truncation waited, and `verify` read 15,364 entries.

A lease with a TTL of 10 s, whose renewals were attempted throughout, survived every fault in all the histories of keys.

### Results of the final run

Commit `9cdbaaa` had no violation in a run of 540 s on separate virtual machines: 8 cores for each of seven members in three zones, for the
development store at 20-80 ms and for the recorders, and 4 cores for each of four load generators. The proxies had one later fix, for a start during a store outage.

Each of the seven machines ran a member of three clusters, and every fault affected all three:

| Cluster | Load | Settings besides `--log-retention 20s` |
|---|---|---|
| Main | The reference load; keys, locks and range deletions, also through a proxy | Defaults |
| Frequent truncation | Keys, locks and range deletions, also through a proxy; a compaction every 30 s | `--segment-size 64 --checkpoint-interval 10s --memory-mib 4096` |
| Authentication | Access | The same |

```sh
faultcheck record --endpoints $ENDPOINTS --proxy-endpoint $PROXY --workloads keys,locks,range-deletions \
    --range-keys 100000 --duration 540s --rate 1000 --recovery-timeout 3m --output main.json.gz
faultcheck record --endpoints $ENDPOINTS_2 --proxy-endpoint $PROXY_2 --workloads keys,locks,range-deletions \
    --range-keys 20000 --duration 540s --rate 300 --recovery-timeout 3m --hash-interval 10s --compact-interval 30s --output second.json.gz
faultcheck record --endpoints $AUTH_ENDPOINTS --workloads access --root-password $PASSWORD \
    --duration 540s --rate 300 --recovery-timeout 3m --hash-interval 10s --output access.json.gz
tailrace bench --endpoints $ENDPOINTS --data-size 1GB --request-ids --duration 525s --warm-up 2s \
    --memory-limit 10GB --shard 0/4 --start-time $START       # the reference load; also shards 1 to 3
faultcheck check main.json.gz      # each history, after the times of restarts and outages were added to it
tailrace verify --store $STORE     # each cluster
```

| Faults, many of them overlapping | |
|---|---|
| Members | SIGTERM of one; SIGKILL of one, of a zone and of all; power loss of one and of all; a pause of one for 140 s, and of six; a wipe of one and of all; a restart on a disk that is 95 s old |
| Network | All peer links cut, a partition by zones, a zone cut off and then wiped, all members cut from the store; links to peers, to the store and from the store cut in one direction |
| Store | Outages and refused writes, each for all and for some members; unknown outcomes and statuses 409 and 503; a crash, which was a power loss for the two small clusters |
| Clocks | Members an hour ahead and an hour behind; the store's date an hour ahead while all members restart |
| Proxies | SIGKILL four times, once during a store outage |

| Result | |
|---|---|
| Violations in the 20 checks of the first two clusters, and in the 3 of the third | 0 |
| Keys and leases, main cluster | 101,447 acknowledged writes, 7,845 unacknowledged writes that applied, 136,469 default reads, 81,547 stale reads, 1,230,225 watch events, 301 lease expiries, 21,511 calls during store outages |
| Locks and elections, main cluster | 1,272 won; 2,445 fenced writes accepted and 1,123 refused |
| Range deletions, main cluster | 18 large ones in a range of 100,000 keys; 20,172 reads of that range |
| Frequent truncation | 38,545 acknowledged writes, 1,400 locks and elections won, 100 large deletions |
| Authentication | 651 revocations; 54,699 attempts after one |
| Wrong answers in the reference load | 0 in 3.5 million writes and 26 million reads |
| At the end | `HashKV` is equal on all seven members, and `tailrace verify` passes, in each cluster |
| Members that exited by themselves, or reported a contradiction | 0 |
| Errors in the members' logs | 1: the member that was paused for 140 s reported its lag, and caught up in 13 s |
| Checkpoints uploaded and restored | 6 and 11 in the main cluster, 46 and 15 in the second, 45 and 15 in the third |

| Recovery under the reference load | |
|---|---|
| No acknowledged write after SIGKILL or power loss of all members | 4-5 s, of which they were down for about 3 s; 10 s with the store's date an hour ahead |
| No acknowledged write with the store unreachable for 15 s; with its writes refused for 20 s | 16 s; 21 s |
| No acknowledged write on a member that reaches its peers but not the store | Under 3 s |
| No acknowledged write after the wipe of all members | 32 s, which includes a store outage of 4 s |
| Start with an intact disk | 1-6 s; 9 s if it is 95 s old; 11-22 s if a crash interrupted the start after a wipe |
| Start with an empty disk | 29-37 s, for a checkpoint of 0.6-1.3 GB and the log above it, with store faults for 4-20 s of that time |

Faults cost requests, as timeouts and as `too many requests`. The reference load completed 6,698 of its 9,000 writes a
second, and 49,196 of its 60,000 reads.

Limits of this run:

- Only the main cluster had the reference load. Its log was truncated during the faults, but only the other two clusters had members that resumed below the truncation.
- The workload `access` does not use a proxy.
- The load generators' scheduling lag had a p99 of 1 s, so the run does not measure latency.
- The store was not a real S3 bucket.
- It predates the spacing of writes to client connections (commit `523c7d4`).

## The check of `17d1b1a`

Since `9cdbaaa` the log has a core and followers, the bucket a recovery window, and apply has gap sets, prefix quotas and resident request IDs. A checker (a model) that had
written none of that read those parts, ran the random test in new settings, and made one run on separate machines. [Its report](fault-run-17d1b1a.md) has that
run's commands, counts and limits. The recorder now takes TLS and a user, so the main cluster had both for the first time.

### On one machine

Each run had 10 members, a recovery window of 3 s, prefix quotas and `rotate-keys`. None had a violation.

| `TestRandomFaults` | Faults for | Acknowledged writes | Restores |
|---|---|---|---|
| Keys, random latencies | 150 s | 23,486 | 6 |
| Keys, `-preset r2` | 150 s | 19,140 | 12 |
| Keys, `-preset s3-conflict` | 150 s | 17,002 | 36 |
| Access | 120 s | 169 revocations | 22 |

Three more runs had the race detector in all processes. The first found the race below; keys through a proxy, and access, passed after its fix. No member had a race.

The head cache now answers a miss without Pebble, and the writer skips gaps. A throwaway test ran both with the background preload, survey and collector, three cache sizes and
reopens, against a map: 184 seeds, 18.8 million concurrent reads, a tenth of them of keys that the cache called absent, and 54,239 batches with gaps. No answer differed.

**A login that timed out ended a watch.** The first rehearsal with authentication lost a permanent watch. `clientv3` logs in to resume one, and converts an error that it knows, such as
`request timed out`, into one without a status code, which ends the watch. Members, the interceptors and the proxy now give such a login an `Unavailable` with another text.
`TestLoginDuringStoreOutageEndsNoWatch` fails without that. The second rehearsal lost no watch.

**A hedge raced with the first copy of its call.** It called `ProtoReflect` on the response while gRPC decoded into it. It now takes the type before the first copy starts.
The checker wrote both fixes, so the run below is not independent of them.

### On separate machines

A first attempt was abandoned after 50 s, because its setup had not enabled authentication, so the generators did not start.

| Second | Fault | Gap in acknowledged writes (main cluster) |
|---|---|---|
| 15-200 | One clock an hour ahead, one an hour behind | |
| 20-150 | Pause of one member | 183 s on that member |
| 25-29 | SIGKILL of one member | 9 s on that member |
| 35-43 | Total store outage | 9 s on all |
| 45, 135, 271, 415 | SIGKILL of the proxies | None over 3 s beyond those of the members |
| 50 | Wipe of one member | 38 s on that member |
| 55-68 | The store refuses all writes | 13 s on all |
| 72, 112, 340 | `rotate-keys` | None over 3 s |
| 75-95 | Peer links cut in one direction, with failing store requests from 80 to 92 | None over 3 s |
| 100-120 | All peer links cut, power loss of one member, and a store outage of 7 s for two others | 15 s and 9 s on those members |
| 125-160 | A store outage for four members, then refused writes for three | None over 3 s |
| 165-185 | A zone cut off, and wiped at 173 | 180-193 s on its three members, which the next restarts and the wipe of all interrupted |
| 190-200 | All members cut from the store | 11 s on all |
| 205-215 | Pause of nine members; the tenth was restoring | 11 s on all |
| 219, 225 | SIGTERM of one member, then SIGKILL of all | 7 s on all |
| 240 | Power loss of all members | 7 s on all |
| 250 | Power loss of the store's machine | 5 s on all |
| 262 | Wipe of all members, with a total store outage from 270 to 274 | 74 s on all |
| 325-420 | One member down, then started on its old disk | It served at 485 |
| 330-365 | Failing store requests, a partition by zones from 335, SIGKILL of a zone at 345, and a store outage for two members from 352 to 360 | 16 s and 10 s on the killed two |
| 370-385 | The store does not answer writes, and one member restarts | 16 s on all |
| 390-430 | Pause of one member; the store's packets to one zone are lost from 395 to 407 | 67 s on the paused member |
| 410-422 | Total store outage, in which one member is wiped | 12 s on all; that member served at 539 |
| 435-447 | The store's date an hour ahead, and SIGKILL of all members at 439 | 12 s on all |

**`invalid auth token` ended four watches,** all of the plain client of all members, at seconds 25, 78, 145 and 344. The first was its permanent one, so the recorder waited out its
timeout and compared no final hashes. The other twelve permanent watches lasted to the end, and a second recording compared all ten members. That client can log in on one member and
watch on another. The first three cases fall into the clock skew, in which a token of one member has expired for another. The fourth was a new watch 4 s after a rotation, during the partition by zones.
These causes follow from the times and were not reproduced. `clientv3` does not repeat a creation that is refused for its token. Ending the stream with `Unavailable` instead would make it log in again,
but would loop for a client with a fixed token. That was not built.

**The wipe of all took 74 s, against 32 s.** Ten members downloaded 1.4 GB from one store in 35-38 s, and then replayed at least 4,800 entries that included the noisy clients' writes. So the times do not compare the commits.
No checkpoint was uploaded from second 179 to second 498, as restarts kept interrupting the authors. A wiped author now cancels its checkpoint at once.

**The message `the quota of a prefix is exhausted`** has the cluster's bytes and quota as its fields, not those of the prefix.

A lease with a TTL of 10 s, whose renewals were attempted throughout, survived every fault in both histories of keys.

### Changed tests, reviewed

| Test | Judgement |
|---|---|
| `TestEmptyMemberBesideRunningOnesNeverTakesGapForTail` | As strict on safety: every member must show all keys, and the position must stay empty. With peers of 0.1.2 it no longer requires the member to serve before one of them is upgraded. |
| The tests of `client` and `internal/proxy` | The same assertions on a fake clock. `TestOutageCausesFewHedges` watches for 5 s instead of 0.5 s. |
| `TestStaleReadsWorkThroughStoreOutage` | Weaker by itself, with 30 s instead of 3 s. A new test in `internal/api` checks the property without a clock. |
| `TestHealthShowsRefusedWrites` | Waits for the message, which is now delayed on purpose |
| `TestLoadedStoreCountsChangesAndCompacts` | Had been weakened to accept a key at the store's revision, although the check was back. Restored. |
| The admission models | They now avoid hash collisions between connections, so they do not cover those |
| The comparison with etcd | Ignores the leases in keys-only reads, a documented difference with a test of its own |
| `internal/log` outside the race step | Loses nothing, because its tests run one task at a time. CI races no cluster with followers; `GOFLAGS=-race` with `TestRandomFaults` does. |
