# Moving a running cluster

## Problem

A restore was the only way out of a bucket. In a trial it lost 1,089 of a live writer's 1,408 keys, changed all revisions, and let both clusters grant one lock.
The aim was a move that keeps the cluster's identity and history, with a pause of at most 5 s at the reference load.

## Options

| Option | Result | Verdict |
|---|---|---|
| A seal, then a manual restart of all members | A prototype on unchanged members paused 20 writers for 1.3-3.1 s and kept all 14,150 writes. It did not cover truncation. | The base of the design. Members of 0.3, and those that cannot reach the target, still move this way. |
| A seal, and each member discards its log, peer links and registry, and reopens its database | Below | **Chosen.** It is the path of a restart, so it adds no state to the log. |
| A seal, and the running log switches buckets | Proofs of vacancy, slots and announcements above the seal give stale reads and divergence (`BUG_KEEP_MEMORY`). Every peer message would need an epoch. | No |
| A boundary that takes effect two segments later | No pause: a simulated log crossed it at an unchanged 42 / 69-73 ms. But surveys, checkpoints, member records and tools would all span two buckets, for an estimated 2,500-3,000 lines and a feature version. | Only with a mirrored log |

## Decisions

- **`move.json` selects the move, before any seal.** The prototype let the lowest seal decide. Then a member that meets a higher seal of the loser could follow it, and a start would need a listing of the log to learn of a seal.
  A start must learn of it before it opens its data directory, which may be ahead of the sealed log. That costs each start one GET.
- **The copy holds no pin,** so a killed command leaves nothing in the source and never holds back truncation. An object or a seal counts only if its segment is still not retired after the response.
  If truncation overtakes the copy, the command copies the retirement records and goes on above them. Without those records, a member that was behind would take the target's vacant positions for the tail.
- **The target's `cluster.json` comes last,** and names the move and the lowest seal. A member compares both with the source. Equal URLs prove nothing, because endpoints differ between hosts.
- **Member records, pins and upload progress stay behind.** They describe processes on the old prefix. An upload that the move interrupts starts over, and the chunks of a partial state come from the target under the same keys.

`model/move.pml` checks one move under truncation (2.1 million states) and two concurrent moves (232,000), and that each of seven dropped rules violates a property.
The search of both at once did not end in 200 s.

## Wrong turns

| First version | Fault | Now |
|---|---|---|
| 128 seals at once, so that not even a late claim succeeds | An object 64 positions above a vacant one is evidence of a lost entry, also to members of 0.3. A kill could have left exactly that. Found by reading. | Seals obey the claim window. Entries above the lowest seal are harmless. |
| A repeated command read every chunk of the target, and listed its whole log | After the seal, the cluster would have been down for that time | A manifest in the target vouches for its chunks, and `move.json` records the copied part of the log |
| A repeated command trusted the target's listing | A concurrent command may have activated it, so the listing may show members' entries | The reservation is checked after the listing |
| Any empty prefix was accepted | One inside the source would be deleted with it, on the command's own advice | Refused |
| A member with the old `--store` advised a rebuild once the source was deleted | That forks the cluster | `owner.json` names the target |
| The model's collector retired what any member had applied | A false violation: the source has no checkpoint of the target's entries | It retires only what was applied in the source |

## The pause

The longest gap between the writes of one stock Go client, with three members on a store at 20-80 ms and a busy host. Three runs each, in seconds:

| | S3 to Azure | Azure to GCS | GCS to S3 |
|---|---|---|---|
| First version | 2.7-3.0 | 5.2-5.5 | 2.8-5.6 |
| A conflict is followed by a GET, and the member's self-test runs while its database opens | 1.3-1.4 | 2.6-2.8 | 2.7-3.1 |
| New connections wait for the member, for up to 10 s | 1.3-1.4 | 2.6-2.7 | 2.2 |

The steps in these figures are gRPC's: a refused client tries again after about 1, 2.6 and 5.2 s.
GCS takes one change of an object a second. So seals waited for each recent entry, which made the command's part 1.8-2.4 s instead of 0.7-0.8 s, and a self-test there takes about 2 s.
The self-test still precedes the member's first claim, because the member's own endpoint may be a gateway that the command did not test.

### At the reference load

`scripts/benchmark-move BINARY 3GB 70`: seven members, 4,000 connections and 250,000 watches on an idle 32-core machine, with 3 GB and truncation. One run, with no wrong answer:

| | Copied | Seal to activation | No write acknowledged | Slowest write | All watches resumed | Writes that the generator could not queue |
|---|---|---|---|---|---|---|
| S3 to Azure | 3.6 GiB | 0.8 s | 1.6 s | 2.6 s | 4.7 s | 11,406 |
| Azure to GCS | 5.3 GiB | 0.8 s | 2.6 s | **6.0 s** | 5.9 s | 23,276 |

An earlier run is void, because the host withheld over a third of the processors' time.
In the second move, one member took 5 s longer than the others to close its generation. The likely cause is that Pebble's `Close` waits for running compactions, whose size grows with the data.
Of twelve graceful stops during a preload of small values, the slowest took 6.0, 3.7 and 2.5 s. `mvcc.Store.Close` now cancels the compactions, and the slowest took 1.2 s.
A following member also no longer rewrites its record in the source. The run at the reference load precedes both changes, and **none had 20 GB**.

With one member and 5 GB, the command copied 6.2 GiB in 20 s with 830 MB of memory. Killed just after the seal, it was repeated in 2.8 s.

### With 20 GB

Seven members with 20 GB do not fit one machine, so three took the whole reference load, with their data on tmpfs and the buckets on a disk:
`MEMBER_COUNT=3 TARGET_URLS=gs://tailrace/third STORE_DIRECTORY=DIRECTORY TMPDIR=/dev/shm scripts/benchmark-move BINARY 20GB 170`. One run on an idle 32-core machine, with no wrong answer:

| Copied | Seal to activation | No write acknowledged | Slowest write | Members served again after | Last watch resumed |
|---|---|---|---|---|---|
| 25 GiB | 1.3 s | 3.4 s | **6.5 s** | 2.0, **13.4** and **13.5** s | 117 s |

One member took all clients meanwhile, and refused 60,000 writes. The first guesses, the self-test and the replay of the key counts, were wrong: a single member with 5 GB reopened in 0.5 s.
Goroutine dumps of a slow move with 4 GB showed all members in Pebble's `Open`, which waits for compactions. `Close` had cancelled one, and `Open` began it again. Now `Open` cancels them too.
Pebble's concurrency cannot be set to 0 meanwhile, because it divides by it. A following member also no longer waits for its self-test's deletions, which take a second on GCS. The run above precedes both changes.

One run with both changes, of 110 s and with no wrong answer:

| Seal to activation | No write acknowledged | Slowest write | Members served again after | Writes refused | Writes not sent | Slowest watch event |
|---|---|---|---|---|---|---|
| 1.1 s | 3.1 s | **6.8 s** | 2.0, 2.1 and 3.4 s | 426 | 21,652 | 53 s |

### Resuming watches

A reopened member has no window of recent events. So each resumed prefix watch scanned its keys in the index, two at a time, nearly always to find no event.

| Option | Verdict |
|---|---|
| Keep the window across the move | No. Its 64 MiB hold about 5 s of the reference load, and idle watches resume up to 10 s back. |
| Keep the last revision of each watched range | No. It helps only a client that returns to the same member. |
| Sort the keys of the recent event log, once empty reads have cost as much (`mvcc.changeIndex`) | **Chosen.** It also serves after a restart. It covers 262,144 revisions and 16 MiB at most, and is held weakly. |

`BenchmarkRead/ResumeIdleThousandKeyWatch` fell from 693 to 1.1 µs, in one run each on a busy host. The same watches also met [6.52](bugs/6.52-resuming-watches-exhaust-response-memory.md), which was fixed separately.

## Lost responses after the seal

`TestTruncationOvertakesMove` failed in about one of seven runs, because the cluster was sealed for over 10 s. A trace showed PUTs of small checkpoint files whose response was lost. Each waited for the 5 s that a whole chunk is allowed,
and checkpoints are copied one after the other. The first attempt's timeout now grows with the body, from 1 s to those 5 s.

`TestMoveAcrossProviders` then failed in one of twelve runs. One member spent 4.8 s between opening the target and starting its log, and the others 0.8 s. The self-test runs there, with about 20 PUTs and a timeout of 3 s.
The others truncated the log meanwhile, which that test keeps for 1 s, so the member had to restore.

| Option | Verdict |
|---|---|
| A shorter constant for each request on that path | No. The path crosses eight packages, whose requests are not urgent at other times. |
| Hedged requests in a wrapper of the store | No. A hedged `Create` can return `ErrExists` for its own twin, which the log's claims rule out. |
| `retry.Urgency` in the context, which both retry policies read | **Chosen.** The first timeout is 200-500 ms, or three times the last latency, and doubles at each expiry. Its expiry never counts against an object. |

An urgent `DoBounded` also polls every 80 ms, because its growing delay noticed the end of GCS's second after 1.6 s. A member no longer deletes its pins in a sealed log.
With no response to 3% of all PUTs and DELETEs, three members, nine moves between all three dialects, and a load average near 180 on 32 cores:

| Seconds, median and range | Before | With urgency |
|---|---|---|
| From the seal to the activation | 3.3 (1.5-10.0) | 1.5 (0.5-4.9) |
| From a member's sight of the seal until it serves, 27 samples | 3.2 (0.3-9.7) | 1.1 (0.8-2.6) |

These runs and repeated runs of the fault tests showed three more faults, which were fixed afterwards:

- The cut-over of 4.9 s followed a round that had copied little, but had stalled for 6 s, so 490 entries remained. A small round now counts only if it took at most twice as long as the previous one.
- One lost response made a round too long for the seal, and a move could take minutes. A round after one with few bytes is now urgent. Large rounds are not, because a cancelled chunk wastes bandwidth.
- `TestTruncationOvertakesMove` twice stalled for over 70 s without a failed request. By reading: once truncation has overtaken a listing, the search for the last entry read each listed position in turn. It now ends at the first truncated one.

That test also counted its own four delays against the command's timeout of two minutes, of which they took 85 s on a busy host. They no longer count.

## Moves in the fault test

`TestMovesAndLostLogStores` may add three minutes to CI on two cores. Each form ran once, unless its row says otherwise.

| Form | Result |
|---|---|
| The usual fixture, with all steps in both cases | 238 s. With 1% of the responses lost, each command's tests of the stores took about 10 s. |
| Both cases at once, on three cores beside a linter | `move` gave up its preview ten times, because the log was truncated every second |
| In turn, with a retention of 10 s and 0.1% of the responses lost | 173 and 184 s. After a wipe of all members, the last checks of `range-deletions` took 20 s or more. |
| **The abandoned move and that wipe only under `access`** | 124-144 s in 5 runs on two cores, all of which passed |

A lead said that `verify` passes with emptied earlier log stores. It names the missing entries, and exits with 0, as for any object that only the recovery window needs.
That stays: its status tells an operator whether members may be wiped, and nobody can repair such a gap.
