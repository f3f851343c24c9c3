# History check of release 0.4

A checker that wrote none of the product recorded clients under overlapping faults on the final product code, **1a37d2c9**. It found no lost write and no wrong answer.
Of 13 runs, 12 passed. One [timed out](#the-run-that-timed-out) on a starved machine, and its seed passed afterwards.

## Method

```sh
go test ./tests/faults -exec 'unshare -rn' -run 'TestRelease$' -v -timeout 0 -release-faults 4m    # also with -release-access, or with -mirror
```

The runs were made as root with `unshare -n`, three at once, with 2-4 minutes of faults, and with binaries built without the compiler's profile. The machine had 32 cores and a load average of 100-350.

Each run has ten member processes, TLS, authentication, 80 MB of values, a checkpoint every 2 s and constant truncation. The lease periods are short: 2 s for a failover, and 20 s after a restart.

| Run | Clients | Workloads |
|---|---|---|
| Keys | `clientv3` of one member and of all, the Go client, and both through the proxy | 300 arrivals a second on 16 keys; leases, locks, elections and range deletions; 16 writers and 32 readers of 10,000 large values; bursts of 500 resumed watches |
| Access | `clientv3` of each member | Grants and five kinds of revocation, while each user keeps trying |
| Mirror | As Keys | As Keys, with the log in two log stores |

Each fault runs on top of a random store (up to 15% each of unknown outcomes, conflicts and throttling) and up to 20 cut peer links. In three cases of five, what each member receives from its peers is capped at 5-20 Mbit/s.
Truncations, moves and losses of a log store lower the store's failure rates to 2%, because they would otherwise exceed the test's timeout. Every run has these faults:

- A wipe of 8-10 members, which then serve during a download at 400 Mbit/s, with a pause, a kill and a store outage meanwhile.
- A move to a random provider while members are paused and wiped, after an attempt that is killed at a random time.
- A member that truncation overtakes, and a rotation of the keys.
- Except in Access: a burst above the capacity of the links with a kill, saturated links to clients, and a kill of the proxy.
- In Mirror: three losses of a log store.

The remaining time goes to the other faults of `tests/faults`. Each run ends with a stop of all members, `tailrace verify`, and a read of every large value in Keys and Mirror.

## Promises

| Promise | Checks |
|---|---|
| An acknowledged write survives any crash, pause or wipe | durability; the final read |
| Members agree at each revision, and revisions only increase | responses match revisions, revision order, equal hashes |
| A default read includes every acknowledged write | linearizability; the least revision of each read of large values |
| A stale read reports its revision, and never goes back on one member | responses match revisions, monotonic sessions, catch-up after restart |
| Transactions and range deletions are atomic, and one of two conflicting swaps wins | atomic transactions, one winner, atomic range deletions, range deletion events |
| A request ID applies at most once, and a refused write has no effect | at most once, no spurious events; the version of each key of a burst |
| Nothing is answered from guesses while the store is unreachable | store outages |
| A watch delivers each event once and in order, before a progress notification | watches; the watches of large values |
| A lease lasts its TTL, never returns, and ends if abandoned | leases |
| Locks exclude, tokens fence, and leaders never go back | mutual exclusion, failed lock calls, fencing, leader order |
| Revocations and grants hold on every member at once | revocations, grants |
| A member that serves early returns correct bytes | The checksum and revision of each large value that is read, compared or watched |
| Peer links affect only latency, and the cluster recovers without an operator | Every member must acknowledge writes again after each fault |
| All of this holds through a move, a key rotation and the loss of a log store | All checks |

**Not checked here:** wrong clocks, the recovery window and `restore`, quotas, cluster names, the operator grant, client certificates, upgrades, a distant region, how late a lease expires, and any latency. Their own tests are in [Guarantees](../docs/guarantees.md).

## Results

| Run | Seed | Faults | Acknowledged writes | Revocations | Result |
|---|---|---|---|---|---|
| Keys | 17820347707684308094 | 7 | 22,472 | - | Passed |
| Access | 16975096524844389496 | 11 | - | 103 | Passed |
| Mirror | 6814011912668851005 | 1 | 7,029 | - | **Timed out** |
| Keys | 411779663072847941 | 9 | 18,409 | - | Passed |
| Access | 14342207007549003975 | 20 | - | 228 | Passed |
| Mirror | 6030844772175964464 | 12 | 21,771 | - | Passed |
| Mirror | 6814011912668851005 | 10 | 17,843 | - | Passed |
| Keys | 4903290415176041289 | 16 | 19,147 | - | Passed |
| Access | 10947044548576613792 | 23 | - | 307 | Passed |
| Mirror | 11448119050883661055 | 12 | 22,605 | - | Passed |
| Keys | 11911145731134743255 | 7 | 11,518 | - | Passed |
| Access | 9023516725705465191 | 11 | - | 151 | Passed |
| Mirror | 3647833335813780878 | 10 | 16,775 | - | Passed |

A seed fixes the order, targets and link rates of the faults, but not the requests or the timing.

The 12 runs that passed had 148 faults, 14 moves and 325 completed downloads. They recorded 150,540 acknowledged writes, 203,995 default reads, 2,636,314 watch events, 912 expiries, 2,505 locks and elections won, and 789 revocations.
The large values add 33,393 writes, 133,428 reads and 326,818 watches; 3,399 of those reads were answered during a download. Of the puts in bursts, 2,964 succeeded, 1,557 were refused and 384 had an unknown outcome.

### The run that timed out

At a load average of about 350, the test process, which also holds the store, stalled for about 50 s before the first fault. The run beside it was as slow to begin.
After the wipe, the member that the test waited for replayed the log more slowly than it grew, and was not ready within 90 s. Six writers of large values gave up after 2 minutes.

The recorder's 20 checks had no violation. The check of large values reported 16, because it needs the outcome of every write. The three that it printed show keys whose writers had given up; the other 13 were not kept.
With the same seed at a load average of about 150, the members were ready and the fault ended in 25 s. *Inferred:* starvation was the cause. But a wiped member that compares many old values replays slowly while downloads fill its link to the store.

### Earlier runs

Eleven runs on earlier commits had no violation. Two of them failed through errors of the test: its count of early reads matched the wrong log line, and its final read was sequential, and too slow at a load average of 330.
The [previous check](latency-and-lease-changes-check.md) counted starts that served early by the same text, so those counts are too high.

In two mirrored runs at a load average of up to 340, the fault with the move took 99 and 114 s, against about 25 s at 120-150.

## Negative controls

Each bug was planted in the product, and run through the same test.

| Planted bug | Violations |
|---|---|
| A default read of one key skips its barrier | linearizability 16, revision order 4,356, store outages 29, atomic range deletions 427, large values 3,295; in Access, revocations 40 |
| A member that still downloads inverts one byte of each large value that it returns | large values 1,053; none in the recorder's own checks, whose values are small |
| The index of recent changes hides the events of odd revisions | large values 35, so the resumed watches reach that index at its production limits |

Saturated links first had no effect, because members ignore the link to a loopback client. The test now gives its clients another source address, and 20-86 watch responses waited on the sampled member in each run.

## Changes and tests that were read

The changes of the product from c3ed1c40 to 1a37d2c9 were read, except for the mirrored log, which has [its own check](mirrored-log-check.md). Nothing was found.

| Changed test | Strictness |
|---|---|
| The simulation's bound on a low TTL | Equal for a member that has caught up. It is waived for renewals during that member's replay. The bound on a high TTL is unchanged. |
| The fixtures' test at feature version 5 | Stricter: it requires the stored response at any age |
| `TestTruncationOvertakesMove` | Its 2 minutes exclude the time for which the test itself blocks the command. The checks are equal. |
| `TestRefusedWritesAreRepeatedWithinABudget` | Half the bytes, but 10 s instead of 5 s to drain the backlog |
| `TestMoveIntoAndOutOfLogStores` with `--put-budget 40`, as proposed | Looser: it no longer shows that the copy outruns the log at the default budget, which failed in 2 of 5 of its author's runs on two shared cores |
| `TestFaultsOnRealStores`, which waits up to 30 s for its lock coverage | Equal faults, checks and minimums. The required ownerships and the refused fenced write may now come after the last fault. |
