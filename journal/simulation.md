# Simulation and model

## Problem

The dangerous cases need three or four rare events in one order: a member pauses, the log is truncated, a PUT lands late. Tests on
real processes reach a few of them in an hour and cannot repeat any.

## Running production code deterministically

| Option | Result |
|---|---|
| `testing/synctest` | Gives simulated time, but not the order of goroutines or of `select`, so a failure does not replay. Not built. |
| A pure state machine for everything | The log's protocol is one. Checkpoints, restores and collection are long sequential procedures, and would become unreadable. Not built. |
| **Coroutines behind a `Scheduler` interface** | Chosen. `iter.Pull` runs one task at a time, and the seed picks the next. Contexts have their own implementation, because the standard one cancels through channels. |

**Crashes.** The scheduler can kill a process's tasks, but the cluster simulation does not use that. A killed task keeps its Pebble
database open, with its goroutines and memtables, and 100,000 seeds would leak them. A crashed process is instead cut off from the
store, the network, its clients and its disk, and then shuts down with no effect. That also tests that shutdown ends from any state.

A crash at a blocking point never interrupts a flush or the commit of a restore, so a second kind counts file operations and copies
the disk between two of them. `MemFS` drops a part of the unsynced data in map order, so a power loss drops all of it or none.

**Determinism** is checked by running seeds twice and comparing a digest of all bucket mutations and answers. The first version with
disk damage differed in 8 of 1,000 seeds. The first guess, that file sizes depend on wall-clock times in them, was wrong. So was the
second, that waiting for Pebble's cleaner after `Open` would do (7 of 1,000). Pebble removes its unused write-ahead logs concurrently,
which changed the list from which the damaged file was drawn. With those left out, 3,000 of 3,000 seeds replayed.

**Cost** is about 0.2 s of CPU for a seed of 22 simulated seconds. The profile is flat: apply 18%, the log's protocol 14%, Pebble's
flushes 10% and opens 6%. Replacing Pebble with a map would gain less than half, and would have hidden two of the four bugs below.

## Checking

| Option | Result |
|---|---|
| Porcupine on the clients' history | Sees only what clients happen to read, and reports at the end. The tests on real processes need it; here the bucket is in view. |
| Replay of the log through `state.Machine` | Agrees with every bug in apply. |
| **The first object at each position, applied by a second implementation** | Chosen. Each answer is checked when it is given, so the trace ends at the cause. |

The price is that `reference.go` restates the rules of apply for expiries and request IDs, and must change with them.

The check of promise 5 was wrong at first. It required a request outside any outage after the client's call, and failed in 2 of 200
seeds. During an outage that drops only responses a PUT still lands, and a slow GET from before the outage can return its object. The
check now requires a request that could reach the store and also a response, each after the call began.

## Making faults reach the rare branches

Each seed enables a random half of the faults, and counts what they reach. At first, a running member met a truncation in only 3 of 200
seeds, because the pauses were shorter than two checkpoints. A pause or an outage may now last until the member's next position is
removed, checkpoints are more frequent, and pins, retirements and deletions have their own rate of late landing. That gave 44 of 983.

It was still too weak. Two deliberate bugs, skipping the retirement check and using an unconfirmed pin, survived 700 to 1,100 seeds. A wiped
member leaves its pins, the collector then writes tombstones, and tombstones protect even a member whose own pin is invalid. Pins are also
taken 64 positions ahead, so a late pin had always landed before it mattered. A fifth of the seeds now have only pauses and outages, one pause
falls between a member's start and its first pins, and a pin's PUT may never land. The two bugs were then caught at seeds 11 and 644.

## What it found

| Bug | Rate | Fix |
|---|---|---|
| A lease grant that was retried after the lease had expired returned the stored response, with the full TTL. | 9 of 983 seeds | It returns "lease not found". |
| A member exited when another deleted the manifest of a dropped checkpoint between its PUT and its read-back. | 2 of 983 | The failure is transient. |
| Pebble 2.1.7 panics on a blob file that is missing at `Open`, so a member crashed on every start instead of restoring. | 8 of 1,000 | `Open` checks that the files exist. |
| Pebble takes a damaged manifest record for a torn write. If it held the last sequence number, the store opened as empty and its old rows reappeared during writes. | 1 of 3,000 | `Open` refuses a table that is ahead of the sequence number. |
| Pebble's `ValidateBlockChecksums` omits value blocks, so a damaged byte on an author's disk entered a verified checkpoint, and members that restored it failed in turn. | 1 of 100,700 (seed 195324) | `ValidateFile` reads those blocks too, and a test flips every byte of a table. All 100,700 seeds then passed. |

It found no violation in claims, barriers, pins or the peer protocol.

## Deliberate bugs

Build tags or switches would put the bugs into the source. Text substitutions through `-overlay` do not, at the cost of updating one when
its line changes. Most are caught within the first ten seeds. The unconfirmed pin needs hundreds, more than the 150 fixed seeds,
so a change to pins or collection deserves a run of thousands.

## The model

One model of everything was never tried. Segments share no objects, and a pin makes a position immutable, so there are two: one proves
that, and the other assumes it.

The first `log.pml` had three batches and kept each losing PUT until its 412 arrived. It did not finish in five minutes. With one batch for
each member, the loser's PUT cleared when the position is taken, and a crashed member's knowledge erased, it has 5.0 million states. The first
`truncation.pml` passed 7.6 million states for one position without finishing. With two pin attempts for only one of the members it has
0.77 million, and 7.3 million for two positions. It also lost a process that checked announcements, whose assertion could not fail.

## A deliberate bug that another checker reports first

After the changes for [congested links](append-strategy.md#congested-links), `mutate` reported 27 of 28 bugs and failed. It stopped at the first failing seed,
and for `expire-lease-unconditionally` that is now seed 16, which violates progress instead of promise 2. With `-max-failures=10`, promise 2 reports the bug too.

A checker that had not written those changes reviewed the options. Seed 16 passes without the bug. With it, a lease stays in the oracle and no member
proposes its expiry, so that report is a true one.

| Option | Verdict |
|---|---|
| Expect `promise 2` or `progress` | Weaker: the bug would no longer show that promise 2 can fail |
| Always `-max-failures=10` | Still requires the expected checker, but runs ten times the seeds for each rare bug |
| 10 only after another checker has reported | The same verdicts at the old cost; chosen |

The command never required the expected checker to be the first: it accepted any seed that was in progress at the first failure, so its verdict depended on `-workers`.

## Fresh seeds after shared probes and schedules

| Commit | Seeds | Failures | Cause |
|---|---|---|---|
| b243fe7 | 42,000 | 21 of the request budget | [Retries and probes beside other groups](peer-faults.md) |
| | | 1 of lease safety, seed 36001089 | After a timeout, `retry.Store` waited up to 4 s for its probe of the store. A stall of 1.6 s swallowed both requests, so a pin took 5 s, and then a survey. The member could not renew meanwhile. The probe now runs beside the next attempt |
| 9cdbaaa | The same | 1 beside a wrong member record, seed 34004791 | The first guess was that a starting member keeps the highest record of all its surveys. Letting each survey replace it did not fix the seed: the member had already served, through a token that its peer committed, and the record still counted. Both are fixed, each with a test |

## Planted bugs that few seeds showed

A bug that one seed in thousands shows can go uncaught after any change to the log, because that shifts all draws. These were not caught within 600 seeds, or needed thousands:

| Bug | Change | Seeds that show it, of those run |
|---|---|---|
| `report-full-ttl-after-slow-renewal` | A fault pauses a member between a grant's commit and its response | 6 of 324, before the selection of seeds with that fault |
| `shared-proof-for-other-incarnation` | A new process gets its predecessor's messages as immediate answers | 3 of 30 |
| `probe-before-survey` | A quarter of the 404s for deleted entries are late | 4 of 272; 0 of 300 without the change |
| `mirror-trusts-earlier-check` | The GETs of the resumed member are late | 1 of 59 |
| `ignore-second-winner`; `probe-store-with-reads-alone` | Only the selection of seeds | 3 of 43; 3 of 42 |

`simulate -scenario` selects seeds by their configuration, and the limit counts only the seeds that run. It is 5,000 again. It is no lower because `mirror-assumes-own-survivor` needed 336 seeds, and its rate was not measured.

The search also found a fault of the checker, which took the gap event of a large replay for an event with an empty key (seed 2091000488). It now reads those revisions from the history, as a watch does.
