# The fault run of `17d1b1a` on separate machines

This run checked the [guarantees](../docs/guarantees.md) before release 0.2. It was not repeated for 0.3, and it missed most of the [bugs](bugs/) that were found since.

Commit `17d1b1a` had no violation and no wrong answer in a run of 470 s on separate virtual machines. One of 13 long-lived watches ended with `invalid auth token`
while clocks were an hour apart, so the main recorder failed its last step. That commit timed tokens by each member's own clock alone.

The machines had 8 cores for each of ten members in three zones, for the development stores and for the recorders, 4 cores for each of five load generators, and 2 for the noisy clients.
Each of the ten ran a member of three clusters, and every fault affected all three. On average, a fifth of the running members were followers.

| Cluster | Load | Store | Settings besides `--log-retention 20s` |
|---|---|---|---|
| Main | The reference load and two noisy clients; keys, locks and range deletions, also through a proxy | 20-80 ms | TLS and authentication; `--recovery-window 30s --checkpoint-interval 60s`; three prefix quotas, one of them exhausted |
| Frequent truncation | Keys, locks and range deletions, also through a proxy; a compaction every 30 s | `s3-conflict`, then `r2`, then 20-80 ms | `--recovery-window 20s --segment-size 64 --checkpoint-interval 10s`; a prefix quota that was exhausted twice |
| Access | Access | The same | The same, without the quota |

```sh
faultcheck record --endpoints $ENDPOINTS --proxy-endpoint $PROXY --cacert ca.pem --user root --password $PASSWORD \
    --workloads keys,locks,range-deletions --range-keys 100000 --duration 470s --rate 1000 --hash-interval 2m --output main.json.gz
faultcheck record --endpoints $ENDPOINTS_2 --proxy-endpoint $PROXY_2 --workloads keys,locks,range-deletions \
    --range-keys 20000 --duration 470s --rate 300 --hash-interval 10s --compact-interval 30s --output second.json.gz
faultcheck record --endpoints $ENDPOINTS_3 --workloads access --root-password $PASSWORD \
    --duration 470s --rate 300 --hash-interval 10s --output access.json.gz
BENCH="--endpoints $ENDPOINTS --cacert ca.pem --password $PASSWORD --users 100 --request-ids"
tailrace bench $BENCH --data-size 1GB --duration 468s --warm-up 2s --memory-limit 6GB --shard 0/5 --start-time $START  # also shards 1 to 4
tailrace bench noisy small-puts $BENCH --concurrency 5000 --keys 10000 --duration 30s   # repeated; also overwrites --concurrency 4
faultcheck check main.json.gz      # each history, after the times of restarts and outages were added to it
tailrace verify --store $STORE     # each cluster
```

| Faults, many of them overlapping | |
|---|---|
| Members | SIGTERM of one; SIGKILL of one, of a zone and of all; power loss of one and of all; a pause of one for 130 s, and of nine; a wipe of one and of all; a restart on a disk that is 95 s old |
| Network | All peer links cut, a partition by zones, a zone cut off and then wiped, all members cut from the store; links to peers and from the store cut in one direction |
| Store | Outages and refused writes, each for all and for some members; unknown outcomes and statuses 409 and 503; a crash, which was a power loss for the two small clusters |
| Clocks | Members an hour ahead and an hour behind; the store's date an hour ahead while all members restart |
| Proxies | SIGKILL four times, twice during a store outage |
| Keys | `rotate-keys` three times, with members paused, down, partitioned or cut from the store |

| Result | |
|---|---|
| Violations in the 20 checks of the first two clusters, and in the 3 of the third | 0 |
| Keys and leases, main cluster | 70,092 acknowledged writes, 8,393 unacknowledged writes that applied, 96,444 default reads, 59,310 stale reads, 1,044,676 watch events, 174 lease expiries, 20,192 calls during store outages |
| Locks and elections, main cluster | 576 won; 1,277 fenced writes accepted and 472 refused |
| Range deletions, main cluster | 7 large ones in a range of 100,000 keys; 13,976 reads of that range |
| Frequent truncation | 28,943 acknowledged writes, 2,922 refused by the quota, 867 locks and elections won, 42 large deletions |
| Restores from that cluster's bucket during the run | 3 at a revision, each equal to a read at it; 3 without a point, each with the last acknowledged put |
| Access | 333 revocations; 45,481 attempts after one |
| Wrong answers in the reference load | 0 in 2.4 million writes and 18 million reads; also 0 for the noisy clients |
| At the end | `HashKV` is equal on all ten members, and `tailrace verify` passes, in each cluster. A further recording of 30 s compared the main cluster's hashes. |
| Members that exited by themselves, reported a contradiction or logged an error | 0 |
| Checkpoints uploaded and restored | 9 and 13 in the main cluster, 44 and 18 in the second, 40 and 18 in the third |

| Recovery under the reference load | |
|---|---|
| No acknowledged write after SIGKILL or power loss of all members | 7 s, of which they were down for 3-4 s; 12 s with the store's date an hour ahead |
| No acknowledged write with the store unreachable for 12 s; with its writes refused for 15 s | 12 s; 16 s |
| No acknowledged write on a member that reaches its peers but not the store | Under 3 s |
| No acknowledged write after the wipe of all members | 74 s, which includes a store outage of 4 s |
| Start with an intact disk | 2-4 s; 7-13 s after a power loss, in a partition or with a wrong date; 37 s if the disk is 95 s old |
| Start with an empty disk | 36 s for a checkpoint of 0.6 GB; 72-93 s for one of 1.4 GB and the log above it, partly during store faults |

Faults cost requests, mostly as timeouts. The reference load completed 5,069 of its 9,000 writes a second, and 37,973 of its 60,000 reads.

Limits of this run:

- Only the main cluster had the reference load. Its log was truncated during the faults, but only the other two clusters had members that resumed below the truncation.
- Ten members give one level of followers. Deeper trees were not part of it.
- The noisy clients started every 30 s, and only while all ten members served.
- The workload `access` does not use a proxy.
- The load generators' scheduling lag had a p99 of 1.3 s, so the run does not measure latency.
- The store was not a real S3 bucket.

[Checking histories of real processes](fault-tests.md#the-check-of-17d1b1a) has the schedule of the faults, and the other runs.
