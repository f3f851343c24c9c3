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
| Wipes and memory, other | 14.4, 14.5, 14.6, 14.7, 14.8, 11.13 | 4.24 | 6.51 (not rerun); 11.41 was traced to no fault |
| Overload | 10.41 (P1), 15.1, 15.3 | 1.54, 15.2 | 10.42, 10.43, 10.45, 1.27, 15.4 |
| Tools and clients, P1 | 16.1, 11.9, 11.20 | | |
| Tools and clients, other | 16.2-16.9, 6.18 | 16.11 | 16.10 |
| Clouds, chart and console | 17.2, 17.3, 17.4, 17.6 | 17.7 | 17.1, 17.5 |
| Tests | 11.38, 11.71; a missing privilege fails in CI | 11.82, 11.84 | The rest of the list of loosened checks |

Every other entry of 0.4's list is unchanged. 12.13 is settled for new moves only, and a member of 0.4 still has 12.1.

## Bugs found since

| Check | Fixed | Open |
|---|---|---|
| The core of 0.4: 14 histories, 360,000 responses | None found | |
| Clients of 0.4 | 19.1 (P1), 19.2 (P1), 19.3 | 19.4 |
| Tools of 0.4 | 20.1 (P1), 20.3 | 20.2 |
| The fixes of the mirror and of incarnations | 21.3 (P1), 21.6 (P1), 21.1, 21.2, 21.4, 21.7, 21.8, 21.9 | 21.5, which is 12.20; a part of 21.10 |
| The fixes of wipes | 22.1 (P1), 22.3 (P1), 22.2, 22.5 | **22.4 (P1)** |
| The fixes of moves and tools | 23.1 (P1), 23.2, 23.3, 23.4 | |
| The fixes of leases and clients | 24.1 (P1), 24.5 (P1), 24.6 (P1), 24.2, 24.3, 24.4 | |
| The fixes of the log; upgrades from 0.4 with rollbacks | 25.1, 25.2, 25.3 | |
| The fixes of tools, and the second ones of clients | 26.1-26.4, 26.7 | 26.5, 26.6 |

**No independent check yet:** the fixes of 24.1, 24.2, 25.3, 26.1-26.4 and 26.7, and the documentation of 16.11. Those of 16.8, 17.7 and 24.5 were only read.
The checkers did not run the triggers of 13.1, 13.2, 13.5, 3.21, 14.5, 14.6, 14.8, 15.1, 16.6 and 19.2.

## Cases that fail, or no longer reach their trigger

| Case | State |
|---|---|
| `remaining/renewal-flood-delays-expiry` | 11.23; not rerun after its fix was undone |
| `connectors/rate-limited-caller-exposes-pause` | 15.2: 15 puts missed their deadline |
| `remaining/repeated-writes-fill-links`, `remaining/checkpoint-fills-uplink`, `clouds/azure-empty-pages-*` | 10.42, 10.43 and 17.1; not run |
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
| Replay of 80 MiB of large entries at 2 MiB/s (22.4; a plain download takes 40 s) | 113 s | **Over 150 s** |
| Restarted members that serve on a shared link | 0 of 8 after 90 s | 8 of 8 after 9 s |
| Puts that commit on a store that queues | At most 1,766 of 6,000 | 6,030 of 6,030 |

The targets of speed are as in [0.4](release-0.4.md), and were not worked on. The reference load ran three times each, alternately, with 0.4 and 87e05391.
**The host withheld processors, so this shows no difference either way.** No run had a wrong answer.

| Round | 0.4: write; read, p50 / p99 in ms | Now | Time waiting for a processor, 0.4 and now |
|---|---|---|---|
| 1 | 215 / 6,029; 1,802 / 6,095, with errors | 101 / 1,540; 103 / 1,442 | 647 and 333 s |
| 2 | 137 / 483; 122 / 459 | 82 / 164; 63 / 139 | 707 and 401 s |
| 3 | 52 / 85; 37 / 58 | 49 / 80; 35 / 54 | 201 and 12 s |

## What the fixes cost

- No request is added to a write or a default read. Each heartbeat has one more GET, and `init` sends 459 requests instead of 44.
- `move` returns 6.5 s later. An emptied log store returns after 5-15 s instead of 0.3 s.
- A stall of a member's process of 0.8 s near the end of a TTL gives that lease the failover period.
- A write that needs a value that is not yet downloaded takes one more round trip. Beside many leases and connections, the pools for requests and responses shrink to a quarter.
- Undoing a compacted deletion replays the log up to the present.

## Tests

- Weaker than in 0.4, by a checker's reading: `TestMoveToAnotherServer` has no member of an earlier release, because `PreviousRelease` is still 0.3. The simulation's budget counts only the keys of entries, and it waives progress after a lost survivor.
- Not seen to fail without their fix, although their cases did: the tests of 12.1, 12.17, 14.1, 14.7, 16.3, 16.8 and 22.3, and two of the mirror in `tests/operations`.
- Open bugs without an expected-failure test: 3.21 (a benchmark shows it), 6.51, 6.53, 15.4, the rest of 1.54, 1.49, 1.55, 4.23, 10.1 and 10.2.
- `TestShortStallsDelayExpiryByOneGracePeriodAtMost` failed once at a load average of 180. One cause, found by reading, is fixed; 72 further runs passed. A stall of the CPU can still fail it.
- `TestTimeToLiveIsALowerBound/wipe` failed once by 0.1 s, beside all other process tests at a load average of 135. The bound of the remaining TTL is unchanged since 0.4, and loosens when a poll of the tail is late (by reading). `scripts/test` now runs the lease tests alone, and one other package for each eight cores.
- `TestMoveBoundsBytesInFlight` failed once on an idle machine: the window follows the measured rate, which depended on that machine. Its gateway now delays the small entries, with the same bound. **Nobody else has checked that change.**
- `TestFaultsOnRealStores/azurite` fails on four busy cores, with 0.4 too (1.54).
- Still to do: the 25 failing seeds, the fault test with moves in CI, and `TestStaleReadsWorkThroughStoreOutage`.

## Leads

- Three histories of 0.4 had abandoned leases that lasted over 260 s too long, under continuous restarts (probably 3.9). One of them printed only 39 of its 82 violations.
- By reading: a deferred revocation ignores `maxDeletionCount`; a range comparison's proof expires after 128 entries; a nested transaction under `--max-request-bytes 4MiB` can exceed a record.
- `history --store` can skip revisions in the middle of its list when the recovery window moves on, with only a warning. Ctrl-C late in `import --follow` leaves its objects.
- A move: a deletion of the target that is still running; a move that 0.4 sealed into stale log stores; an abandoned `move.json` blocks `log-stores`; `verify` passes with emptied earlier log stores.
- The mirror: large probes may delay reports; the check of 21.7 is skipped while the head's probe is pending.
- Many members that start at once each run the larger self-test. 13 s of failed reads of values made every downloading member restart its restore.
- A `Mutex`'s cleanup could delete the key of a second client that shares its lease. `init --allow-existing` accepts a sealed prefix.
- The pause and the speed of a move were not measured again at full size.
- `objectstore/retry` has two windows for transfers, which should become one.
