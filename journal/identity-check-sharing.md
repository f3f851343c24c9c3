# Taking the check of cluster.json off the path of an entry

Times are p50 / p99 in ms. [real-process-latency.md](real-process-latency.md) has the figures of the release, and what remains above the simulation.

## Problem

A deleted prefix accepts every claim, so 0.3 acknowledges a write only after a read of `cluster.json` that was sent after the write began ([1.5](bugs/1.5-writes-into-deleted-prefix.md)).
The winner waited for its own read. Five racers cut off the store's slow PUTs, and one GET brought them back: writes went from 47 / 80 in 0.2 to 65 / 100.
A member that fetched a foreign entry checked only afterwards, so a partition cost two round trips and exceeded the GET budget ([1.49](bugs/1.49-identity-checks-exceed-get-budget.md)).

## Design

The promise does not depend on who sends the read.

1. **Racers share their checks.** A racer lists the batches of its claim, sends the GET, and broadcasts the list after a success. It held the batches first, so the order is causal and needs no clock.
   A batch is named by its ID and its random nonce, because a process from a memory snapshot repeats IDs. This step works beside members of 0.3, which ignore the message.
2. **The count follows the store.** Each racer sends two checks where GETs are as slow as PUTs and vary, and one if requests are scarce or do not vary. Two racers send one each where GETs are much faster, as on S3.
3. **From feature version 5, only the acknowledgement waits.** Entries are decided, applied and passed on unchecked. The log reports a `Coverage`: a sequence of the member's own batches, and a position.
   The replica holds the results of a batch until the sequence covers it. `Lock` and `Campaign` wait until the position covers every entry that was committed at their grant.
   After a lost proof the member draws a random reference, checks it, and asks a peer to, so a member without the store can still write.

A member passes on unchecked entries only after it has applied the raise, so they follow the raise in the log, and their receiver has applied it too.

## What each step gains

Simulated, seven members, a store at 20-80 ms. These are the prototypes' figures, as means of three seeds. Dollars are monthly, for requests.

| Option | Write | Read | Write, one member cut off | GET/s | Verdict |
|---|---|---|---|---|---|
| No check | 41.4 / 71.3 | 31.3 / 48.5 | 54 / 87 | 820 | Unsafe |
| 0.3: the winner's own check | 55.9 / 89.1 | 39.0 / 74.5 | 86 / 120 | 1,063 | |
| Any racer's check, 3 for a position | 49.5 / 79.7 | 35.0 / 64.8 | | 979 | |
| 5 (step 1) | 46.0 / 73.0 | 33.1 / 56.6 | | 1,059 | No further request |
| 7 | 44.9 / 72.8 | 32.6 / 53.2 | | 1,150 | |
| 10 (step 2) | 43.5 / 71.8 | 32.1 / 50.0 | 85 / 120 | 1,291 | $240 more |
| 15 | 42.6 / 70.4 | 31.7 / 48.7 | | 1,526 | Above the allowed bill |
| Only the acknowledgement waits, for the origin's own check | 59.2 / 93.0 | 31.3 / 48.3 | | 1,135 | Failed: slower writes than in 0.3 |
| The same, for the first of two own checks | 51.3 / 82.7 | 31.3 / 48.5 | | 1,452 | Failed |
| **The same, for 10 shared checks (step 3)** | 43.3 / 70.5 | 31.3 / 48.3 | 58 / 88 | 1,290 | Chosen |

The product gives 57-59 / 86-90 with one member cut off, over four seeds. On real processes, in one run of 12 s each at the reference load:

| | Write | Read | GET/s |
|---|---|---|---|
| 0.3 | 65.5 / 100.4 | 47.6 / 85.0 | 1,085 |
| Steps 1 and 2 (feature version 4) | 49.7 / 81.9 | 36.4 / 58.9 | 1,327 |
| And step 3 | 49.7 / 82.9 | 36.9 / 59.9 | 1,326 |

So step 3 gains nothing without a fault. It is there for partitions. Steps 1 and 2 could not go in alone: four partition cases of `TestPeerFaultsKeepBudgetAndLatency`
bound the p99 by a multiple of the undisturbed one, which had fallen. The added GETs are 5.8% of the bill.
With S3's latencies 0.3 had lost almost nothing (62.7 / 87.5 against 62.5 / 85.6), and step 2 saves 140 GETs a second there.

| Rejected without building | Reason |
|---|---|
| Start the check when the write arrives | 44.4 / 70.1 against 44.5 / 71.2 in a Monte Carlo model. An earlier check covers fewer writes. |
| A loser's 412, or a 200 for a recent entry, as evidence | The object may have been created after the deletion |
| A 200 for an older, checked entry | It misses a deletion that has removed `cluster.json` and has yet to reach `log/` |
| A peer's statement that it had committed a position before its check | In a deleted prefix, that position may hold another entry for the receiver |
| A claim that replaces a placeholder with `If-Match` | A sixth PUT and a new format, for 2 ms |
| A check of its own before each Lock returns | One more round trip for each hand-off |

## Cost

A read or a watch can see a write that began after the deletion, until the member stops: about one GET on a racer, and up to 1.5 s otherwise.
The stock `concurrency.Mutex` consists of reads and watches, so only the Lock and Election services have the stronger promise.
The stage metrics count a held acknowledgement as `apply`.

The log's test harness bounded the checks at 1.5 for each claim. It now allows 2.5, because two are planned. The bounds on all GETs are unchanged.

## Found on the way

- **An expired second occurrence of a held batch** would have returned `ErrBatchExpired`, which tells the caller that its write never takes effect. The prototype had this fault.
  `TestAppliedBatchIsAcknowledgedOnlyWithinCoverage` covers it.
- **The prototypes failed `all-cut-off`,** with a p99 of 284 against a limit of 272. The check was not the cause. Seven separated groups start their turns up to 160 ms out of phase,
  and corrected 1/32 of the error in each round of 150 ms, so the test measured the tail of that convergence, and the faster baseline had lowered its limit.

  | Share corrected in a round | p99 from 5 to 13 s after the split, ten seeds | One member cut off | Groups of 2, 2 and 3 |
  |---|---|---|---|
  | 1/32 | 188-250 | 88-90 | 104-105 |
  | 1/16 | 186-215 | 87-89 | 104-107 |
  | 1/8 | 186-194 | 86-90 | 103-106 |

  Two groups oscillate at 1/8. So each foreign entry now corrects 1/32, up to 1/8 in a round: two groups are unchanged, and five or more have the last row.
- **Repeated checks were too slow with 70% of the requests failing.** Each origin checked alone, at a hedge delay that the failures had inflated, and the slowest write took over 3 s.
  A repeated check now also lists the last unproven entries, and its pace follows the fast GETs. The slowest write takes 0.4-1.1 s over 12 seeds.

## Checks

`model/identity.pml` and `model/origin.pml` have nine planted bugs between them, and the simulation has four, all caught.
`TestNoWriteIsAcknowledgedWithoutLaterIdentityCheck` makes `cluster.json` unreadable, so that no member stops and only the wait for a proof prevents an acknowledgement.
