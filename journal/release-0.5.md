# Release 0.5: bugs, figures and failing cases

0.4 is `29f3e882`. The checkers are models that wrote none of the code that they checked. Each ID has a file in `bugs/`, and the README lists the open ones.
Unless a row says otherwise, a case ran once or twice after its fix, on a machine at a load average of 50-190, and not again on the final commit.

## Bugs known in 0.4

| Area | Fixed | Reduced | Open |
|---|---|---|---|
| Moves and the mirror, P1 | 12.1, 12.2, 12.3, 12.4, 12.5, 12.6, 12.7, 12.8, 12.9, 12.10, 12.11, 12.12, 12.13, 12.14, 12.15, 12.18, 11.6 | | |
| Moves and the mirror, other | 12.16, 12.17, 12.19, 1.92, 11.50, 11.63 | 1.42, 1.90, 11.15 | 1.91, 11.16, 11.68; 11.40 did not show in 6 runs |
| Leases and locks, P1 | 13.1, 13.2, 13.3, 13.4 | **3.21** | |
| Leases and locks, other | 13.5, 13.6, 2.26 | | 11.23 (two fixes lost leases, and were undone), 2.23, 3.4, 3.9, 11.10 |
| Wipes, P1 | 14.1, 14.2, 14.3 | 11.14 | |
| Wipes and memory, other | 14.4, 14.5, 14.6, 14.7, 14.8, 11.13, 6.53; 6.51 (not run with 50 million keys) | 4.24 | 11.41 was traced to no fault |
| Overload | 15.1, 15.2, 15.3, 15.4, 10.1, 10.43 | 10.41 (its P1 is fixed), 10.42, 10.45, 1.54, 11.33; 11.44 (a likely cause) | 1.27 (not built: nothing enforces the rate that its bound needs), 11.26, 11.51, 11.65; 11.45 did not show. Not tried: 1.22, 4.9, 8.7, 10.2, 11.25 |
| Tools and clients, P1 | 16.1, 11.9, 11.20 | | |
| Tools and clients, other | 16.2-16.9, 6.18 | 16.11 | 16.10 |
| Clouds, chart and console | 17.2, 17.3, 17.4, 17.6 | 17.7 | 17.1, 17.5 |
| Tests | 11.38, 11.71; a missing privilege fails in CI | 11.82, 11.84 | 11.73 (2 of 200 seeds miss 5 s), 11.75, and the rest of the list of loosened checks |

Every other entry of 0.4's list is unchanged. 12.13 is settled for new moves only, and a member of 0.4 still has 12.1.

## Bugs found since

| Check | Fixed | Open |
|---|---|---|
| The core of 0.4: 14 histories, 360,000 responses | None found | |
| Clients of 0.4 | 19.1 (P1), 19.2 (P1), 19.3 | 19.4 |
| Tools of 0.4 | 20.1 (P1), 20.3 | 20.2 |
| The fixes of the mirror and of incarnations | 21.3 (P1), 21.6 (P1), 21.1, 21.2, 21.4, 21.7, 21.8, 21.9 | 21.5, which is 12.20; a part of 21.10 |
| The fixes of wipes | 22.1 (P1), 22.3 (P1), 22.4 (P1), 22.2, 22.5 | |
| The fixes of moves and tools | 23.1 (P1), 23.2, 23.3, 23.4 | |
| The fixes of leases and clients | 24.1 (P1), 24.5 (P1), 24.6 (P1), 24.2, 24.3, 24.4 | |
| The fixes of the log; upgrades from 0.4 with rollbacks | 25.1, 25.2, 25.3 | |
| The fixes of tools, and the second ones of clients | 26.1-26.4, 26.7 | 26.5, 26.6 |
| Packet joining, the admission of uploads, and 15.2 | 27.2, 27.3, 27.1, 27.4 | |
| The shared scan for watchers, and faster apply: 417,000 watchers beside a member of 0.4 | None found | |
| The order of calls, and the pacing of bulk loads | 29.1 | By reading, its form on congested links |
| Replays, downloads and checkpoint uploads | 30.1 (P1; its change was undone), 30.2 (P1) | |
| Trees and flow control: 17-20 members under faults, an upgrade with a rollback, a mirror | 31.1 | |
| The fixes of 27.1-27.4, 30.2 and 31.1; 18 members under faults, mixed with 0.4 | 32.2 (a wrong limit in the documents of 10.42) | 32.1 |
| Measurements and seeds | [One racer after a stall](racers-after-a-stall.md); a slow restore lost its log (af8bcf74) | [A backlog of events delays renewals and expiry](saturated-client-links.md#a-backlog-of-events-delays-expiry) |

All of 27.1-32.1 were regressions of the work on speed. None of those checks found a lost write or a wrong answer.

**No independent check yet:** the fixes of 24.1, 24.2, 25.3, 26.1-26.4 and 26.7, and the documentation of 16.11. Those of 16.8, 17.7 and 24.5 were only read.
The checkers did not run the triggers of 13.1, 13.2, 13.5, 3.21, 14.5, 14.6, 14.8, 15.1, 16.6 and 19.2.

## Cases that fail, or no longer reach their trigger

Before the work on speed (d7cf94eb), groups 12, 13 and 14 ran once each: 60 cases passed, and the rest are below.
After most of it (89d04987), the seven cases of group 15 and six of `congestion/` passed once. Three of those had first failed beside other runs on their cores.
`outage-then-collapse` and `far-region-takes-core` were not run.

| Case | State |
|---|---|
| `remaining/renewal-flood-delays-expiry` | 11.23 |
| `clouds/azure-empty-pages-*` | 17.1; not run |
| `limits/costly-handshakes-stall-member` | It passes on idle cores, but stalled for 66 s once beside other runs |
| `operator/rollback-at-last-seal-forks-cluster`, `operator/old-member-rotation-drops-move-origin` | `move` refuses their feature version 4. Untested for a move that 0.4 has sealed at that version. |
| `reuse/repeated-move-trusts-incomplete-head` | The copy now waits for the head. A checker found three new tests together as strict. |
| `reuse/expired-raise-ends-rollback` | It runs 0.3, which keeps the bug |
| Cases that run `import FILE` | They need `--no-later-writes` |
| The two `bulk-puts-*` cases | They passed before the fix too |

## Figures

| | 0.4 | Now |
|---|---|---|
| Leases lost of 4,000 after a reset of TLS connections; beside watch streams | 2,327; 765 | 0; 0 |
| Leases lost of 250,000, with members on two cores (one run each; that of 0.4 shared its cores) | 6,881 | 0, but 121 probe writes failed after the outage, for an unknown reason |
| A wiped member with long keys serves after | 75 s | 2.5 s |
| A wiped member on a slow link serves after | Over 191 s | 24.5 s |
| Replay of 80 MiB of large entries at 2 MB/s (22.4; a plain download takes 43 s) | 113 s | 55 s, before the fix of 30.2 |
| Restarted members that serve on a shared link | 0 of 8 after 90 s | 8 of 8 after 9 s |
| Puts that commit on a store that queues | At most 1,766 of 6,000 | 6,030 of 6,030 |

The targets of speed, with times as p50 / p99 in ms. [The table](time-table.md) has the runs on separate machines, whose hosts withheld up to 5 of 8 cores, and [the calm case](calm-case-0.5.md) those on one.
No run had a wrong answer, and none used the final commit.

| Case | Target | 0.4 | Now | Verdict |
|---|---|---|---|---|
| 40,000 services on 35 members | No failed write | 28% fail, 303 / 3,015; 47% after a zone's loss | 2-10% fail, 135-197 / 1,540-2,228; 34-35% after it. No lost lease | **Missed** |
| Seven members with one member's share each, after two die | | p99 1,229-2,163 | 213-385 | |
| Wipe of all: the last failed write, after half serve | 5 s | 6, 10, 31 s | 5, 8 s | **Met once in two runs** |
| Watches after that wipe | 15 s | Not in 120 s | 4, 7 and 13 s after half serve, which is 21-45 s after the kill | Met from the time of serving; one run fell behind again |
| Two and three times the processors' capacity | Writes 90% of their peak, all calls 80% | Writes 2,800-9,000 a second | 7,700-9,800, or 85-108%. All calls 50-65% of the old peak. Before the last change to flow control | **Missed** ([why](priority.md)) |
| A zone dies at 2x: the worst second | 125 | 131, 145, 124 | 111, 122, 119; 135 on a contended host | Met narrowly. More writes fail with their connections: 688-871 against 580-739 |
| Bulk load of 20 GB | 144 s, twice the limit | 202, 218, 233 s | 138, 241, 325 s | **Met once in three runs** |
| 1x, and its bill | No worse | 49-50 / 79-81; $4,434-4,468 | 49-50 / 79-80; $4,415-4,488 | Met |

## What the fixes cost

- A bulk load follows its slowest member, so one starved machine slows all of it. By design, renewals beside a saturating load wait about 200 ms for apply; that was not measured.
- Behind a queue, joined packets raise the read p50 by 25-45 ms. On a full link more reads are refused, and events were up to 13 s late.
- While the log is delayed, a large checkpoint takes about 120 s instead of 30, and a download 10-20% longer.
- In an overload a write above 2 KiB takes one more round trip and queues twice: its p50 rose from 1.1 to 1.8 s in one check.
- No request is added to a write or a default read. Each heartbeat has one more GET, and `init` sends 459 requests instead of 44.
- `move` returns 6.5 s later. An emptied log store returns after 5-15 s instead of 0.3 s.
- A stall of a member's process of 0.8 s near the end of a TTL gives that lease the failover period.
- A write that needs a value that is not yet downloaded takes one more round trip. Beside many leases and connections, the pools for requests and responses shrink to a quarter.
- Undoing a compacted deletion replays the log up to the present.

## Tests

- **Seed 2000000016 fails without a planted bug** (11.26), and the four planted bugs `flow-*` are "caught" on it. Fix it, and have `mutate` check each seed without its bug.
- Only about one seed in thousands shows `report-full-ttl-after-slow-renewal`: 2514 before the last changes to the log, and 5829 after them. The search now ends at 10,000 seeds instead of 5,000. Nobody else has checked that change.
- Weaker than in 0.4, by a checker's reading: `TestMoveToAnotherServer` has no member of an earlier release, because `PreviousRelease` is still 0.3. The simulation's budget counts only the keys of entries, and it waives progress after a lost survivor.
- Not seen to fail without their fix, although their cases did: the tests of 12.1, 12.17, 14.1, 14.7, 16.3, 16.8 and 22.3, and two of the mirror in `tests/operations`.
- Open bugs without an expected-failure test: the rest of 1.54, 1.49, 1.55, 4.23, 10.2, 11.26, and the delay by a backlog of events.
- `TestStragglerStopsRacingUntilItsLinkRecovers` passes with its seed, but misses its limit with 11 of 40 others (11 of 60 before). The tests of packet joining, 27.1, 27.3 and 27.4 were not seen to fail without their fixes.
- `TestShortStallsDelayExpiryByOneGracePeriodAtMost` failed once at a load average of 180. One cause, found by reading, is fixed; 72 further runs passed. A stall of the CPU can still fail it.
- `TestTimeToLiveIsALowerBound/wipe` failed once by 0.1 s, beside all other process tests at a load average of 135. The bound of the remaining TTL is unchanged since 0.4, and loosens when a poll of the tail is late (by reading). `scripts/test` now runs the lease tests alone, and one other package for each eight cores.
- `TestMoveBoundsBytesInFlight` failed once on an idle machine: the window follows the measured rate, which depended on that machine. Its gateway now delays the small entries, with the same bound. **Nobody else has checked that change.**
- `TestFaultsOnRealStores/azurite` fails on four busy cores, with 0.4 too (1.54).
- Still to do: the 25 failing seeds, the fault test with moves in CI, and `TestStaleReadsWorkThroughStoreOutage`.

## Leads

- [Roots](roots.md#whether-to-keep-them) show no gain at full size, and should probably go. A build without them once reported a TTL of 6 s with 9.9 s left, in simulation seed 1000000021.
- After the fix of 31.1, one of six faults still took 5 s. With other seeds, `TestAllRequestsCompleteUnderFaults/all_cut_off/0` failed once: its members ended three positions apart.
- Wider trees, and leaving a slow parent, were not tried at 35 members.
- After a backlog of events, an unrenewed lease of 5 s outlasted the lag mark by over a minute.
- 20,000 watchers with random starts resumed in 3.6-5.5 s after a bulk load, against 1.3-3.4 s before the shared scan (noisy, and only the old build had a profile). A block's scan is charged by a constant.
- In a store outage, a watcher on a downloading member may wait for a value that only its block needs (by reading).
- One member's loader got 0-10 puts a second for 22 s on congested links, once. The proxy committed 26% less against older members, once.
- With 256 MiB and a core that lost the store, one run before the work on speed stalled with all 12 members in the core.
- `model-check` of the cases in `state` reports mismatches with `--max-txn-ops 10000`, on 0.4 too. Nobody found out whether the checker or the members are wrong.
- Three histories of 0.4 had abandoned leases that lasted over 260 s too long, under continuous restarts (probably 3.9). One of them printed only 39 of its 82 violations.
- By reading: a deferred revocation ignores `maxDeletionCount`; a range comparison's proof expires after 128 entries; a nested transaction under `--max-request-bytes 4MiB` can exceed a record.
- `history --store` can skip revisions in the middle of its list when the recovery window moves on, with only a warning. Ctrl-C late in `import --follow` leaves its objects.
- A move: a deletion of the target that is still running; a move that 0.4 sealed into stale log stores; an abandoned `move.json` blocks `log-stores`; `verify` passes with emptied earlier log stores.
- The mirror: large probes may delay reports; the check of 21.7 is skipped while the head's probe is pending.
- Many members that start at once each run the larger self-test. 13 s of failed reads of values made every downloading member restart its restore.
- A `Mutex`'s cleanup could delete the key of a second client that shares its lease. `init --allow-existing` accepts a sealed prefix.
- The pause and the speed of a move were not measured again at full size.
- `objectstore/retry` has two windows for transfers, which should become one.
