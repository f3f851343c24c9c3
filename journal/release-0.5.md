# Release 0.5: bugs, figures and failing cases

0.4 is `29f3e882`. The checkers are models that wrote none of the code that they checked. Each ID has a file in `bugs/`, and the README lists the open ones.
Unless a row says otherwise, a case ran once or twice after its fix, on a machine at a load average of 50-190, and not again on the final commit.

## Bugs known in 0.4

| Area | Fixed | Reduced | Open |
|---|---|---|---|
| Moves and the mirror, P1 | 12.1, 12.2, 12.3, 12.4, 12.5, 12.6, 12.7, 12.8, 12.9, 12.10, 12.11, 12.12, 12.13, 12.14, 12.15, 12.18, 11.6 | | |
| Moves and the mirror, other | 12.16, 12.17, 12.19, 12.20, 1.92, 11.50, 11.63 | 1.42, 1.90, 11.15 (letting members finish a move lost writes, and was undone) | 1.91, 11.16, 11.68; 11.40 did not show in 6 runs |
| Leases and locks, P1 | 13.1, 13.2, 13.3, 13.4 | **3.21** | |
| Leases and locks, other | 13.5, 13.6, 2.26, 7.34 | 11.10 | 11.23 (two fixes lost leases, and were undone), 2.23 (a fix gave a lock two holders, and was undone), 3.4, 3.9, 9.9 |
| Wipes, P1 | 14.1, 14.2, 14.3 | 11.14 | |
| Wipes and memory, other | 14.4, 14.5, 14.6, 14.7, 14.8, 11.13, 6.53; 6.51 (not run with 50 million keys) | 4.24, 1.43 | 11.41 was traced to no fault |
| Overload | 15.1, 15.2, 15.3, 15.4, 10.1, 10.41, 10.43, 1.40, 1.54 | 10.42, 10.45, 11.26, 11.33; 11.44 (a likely cause) | 1.27 (not built: nothing enforces the rate that its bound needs), 11.51, 11.65; 11.45 did not show. Not tried: 1.22, 4.9, 8.7, 10.2, 11.25 |
| Tools and clients, P1 | 16.1, 11.9, 11.20 | | |
| Tools, clients and access, other | 16.2-16.10, 6.18, 7.44; 5.11 and 5.14 within stated bounds; 16.11 (its differences from etcd are documented) | 5.16, 5.17, 7.14, 7.21, 7.37, 7.38, 7.41 | |
| Old releases | 4.23, 1.49, 1.55, 1.60, 11.5 and 11.74, by [ending feature version 4](old-versions.md); 6.34 | 6.40 | |
| Clouds, chart and console | 17.1, 17.2, 17.3, 17.4, 17.6, 17.7 | 17.5 (two parts are now stated limits) | |
| Tests | 11.38, 11.71; a missing privilege fails in CI; CI has moves and lost log stores | 11.42, 11.82, 11.84 | 11.73 (without working peer links, 16 of 300 seeds miss 5 s), 11.75, and the rest of the list of loosened checks |

Every other entry of 0.4's list is unchanged. 12.13 is settled for new moves only, and a member of 0.4 still has 12.1.

## Bugs found since

| Check | Fixed | Open |
|---|---|---|
| The core of 0.4: 14 histories, 360,000 responses | None found | |
| Clients of 0.4 | 19.1 (P1), 19.2 (P1), 19.3 | 19.4 |
| Tools of 0.4 | 20.1 (P1), 20.3 | 20.2 |
| The fixes of the mirror and of incarnations | 21.3 (P1), 21.6 (P1), 21.1, 21.2, 21.4, 21.5, 21.7, 21.8, 21.9 | A part of 21.10 |
| The fixes of wipes | 22.1 (P1), 22.3 (P1), 22.4 (P1), 22.2, 22.5 | |
| The fixes of moves and tools | 23.1 (P1), 23.2, 23.3, 23.4 | |
| The fixes of leases and clients | 24.1 (P1), 24.5 (P1), 24.6 (P1), 24.2, 24.3, 24.4 | |
| The fixes of the log; upgrades from 0.4 with rollbacks | 25.1, 25.2, 25.3 | |
| The fixes of tools, and the second ones of clients | 26.1-26.7 | |
| Packet joining, the admission of uploads, and 15.2 | 27.2, 27.3, 27.1, 27.4 | |
| The shared scan for watchers, and faster apply: 417,000 watchers beside a member of 0.4 | None found | |
| The order of calls, and the pacing of bulk loads | 29.1 | By reading, its form on congested links |
| Replays, downloads and checkpoint uploads | 30.1 (P1; its change was undone), 30.2 (P1) | |
| Trees and flow control: 17-20 members under faults, an upgrade with a rollback, a mirror | 31.1 | |
| The fixes of 27.1-27.4, 30.2 and 31.1; 18 members under faults, mixed with 0.4 | 32.1; 32.2 (a wrong limit in the documents of 10.42) | |
| Measurements and seeds | [One racer after a stall](racers-after-a-stall.md); a slow restore lost its log (af8bcf74); 36.2 | 36.1 |
| The core: 13 histories with 2.1 million writes, 3-21 members | 33.1* | |
| Clients, the proxy and the transport | 34.1, 34.2, 34.3, 34.4 | |
| The operator's tools | 35.1, 35.2, 35.3, 35.4, 35.5 | |
| Earlier leads on moves and clients | 37.1, 37.2, 38.1; 37.3 (messages only) | 38.2 and 38.3, whose fixes were undone |
| The fixes of tools, access and uploads | 39.1 (P1), 39.3 (P1), 39.4*; 39.2 (documents only) | 39.5, whose fix was undone |
| The end of feature version 4, and the fixes of the log: 12-20 members | 41.1* (P1) | Its remainder: a wait while one clock is wrong |
| The fixes of clients and locks | 42.1 (P1); by undoing their cause, 42.2* (P1), 42.3*, 42.4*, 42.5*, 42.6* | |
| Leads on disks and `revert` | 43.1, 43.3 | |
| The second fixes of moves | 44.1*; by undoing their cause, 44.2* (P1), 44.3* | |
| The second fixes of leases and uploads | 45.1*, 45.2 (P1), 45.4* (P1; outside a backlog) | **45.3** (P1), as far as 0.4 has it |
| The fixes of disks and store connections | By undoing its cause, 47.1* (P1) | |
| The last fixes of clients, leases, uploads and the log | 48.1* (P1), 48.2* (P1) | |

27.1-32.1 and 34.3 were regressions of the work on speed, and those marked * of the fixes after it. Only 44.2 lost an acknowledged write, and only 42.1 and 42.2 gave a wrong answer.

**No independent check yet:** the fixes of 48.1 and 48.2, which their finder wrote; the undoing of 39.5's fix, and the fixes of 35.3, 39.4 and 26.1 on real processes. Those of 41.1, 36.2, 16.8, 17.1, 17.5, 17.7, 26.6, 32.1, 35.4, 5.17, 7.21, 7.34, 7.38, 7.41, 7.44 and 38.1 were only read.
The checkers did not run the triggers of 13.1, 13.2, 13.5, 3.21, 14.5, 14.6, 14.8, 15.1, 16.6 and 19.2.

## Cases that fail, or no longer reach their trigger

Before the work on speed (d7cf94eb), groups 12, 13 and 14 ran once each: 60 cases passed, and the rest are below.
After most of it (89d04987), the seven cases of group 15 and six of `congestion/` passed once. Three of those had first failed beside other runs on their cores.
`outage-then-collapse` and `far-region-takes-core` were not run. No group has run in full since the fixes of 33.1-47.1.

| Case | State |
|---|---|
| `remaining/renewal-flood-delays-expiry` | 11.23 |
| `scripts/test-upgrade 29f3e88 -mirror` | At version 4, on four cores and at 0.02x, 28 of 140 keep-alive channels closed while peer links were cut. It passed at 0.005x. **Repeat it on 32 cores.** |
| Cases that serve at feature version 4, or beside 0.3 | That state no longer exists; not run |
| `limits/costly-handshakes-stall-member` | It passes on idle cores, but stalled for 66 s once beside other runs |
| `operator/rollback-at-last-seal-forks-cluster`, `operator/old-member-rotation-drops-move-origin` | `move` refuses their feature version 4. A test finishes a move that 0.4 has sealed at that version. |
| `reuse/repeated-move-trusts-incomplete-head` | The copy now waits for the head. A checker found three new tests together as strict. |
| `reuse/expired-raise-ends-rollback` | It runs 0.3, which keeps the bug |
| Cases that run `import FILE` | They need `--no-later-writes` |
| The two `bulk-puts-*` cases | They passed before the fix too |

## Figures

| | 0.4 | Now |
|---|---|---|
| Leases lost of 4,000 after a reset of TLS connections; beside watch streams | 2,327; 765 | 0; 0 |
| Leases lost of 250,000, with members on two cores (one run each; that of 0.4 shared its cores) | 6,881 | 0, but 121 probe writes failed after the outage. **Not shown since the last work on 3.21:** 100,000 lost none, and 244,000 grants took 6 minutes (before the fixes of 33.1 and 45.1) |
| A wiped member with long keys serves after | 75 s | 2.5 s |
| A wiped member on a slow link serves after | Over 191 s | 24.5 s |
| Replay of 80 MiB of large entries at 2 MB/s (22.4; a plain download takes 43 s) | 113 s | 55 s, before the fix of 30.2 |
| Restarted members that serve on a shared link | 0 of 8 after 90 s | 8 of 8 after 9 s; 13 s after the last fix of 10.41 |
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

After most fixes of 33.1-47.1, three alternating runs against 841b6a2f showed no cost, on a noisy host. 1x (9b39a6a9) had 49-52 / 79-83 for writes and 35-37 / 53-58 for reads, against 51-52 / 83-87 and 36-37 / 57-61.
With a dead zone at 2x (e81c3980), the worst second was 125, 137 and 160, against 148-260, so **that target was met in one run of three**. The direct links of deep followers are removed; 35 members were not run again.

## What the fixes cost

- A bulk load follows its slowest member, so one starved machine slows all of it. By design, renewals beside a saturating load wait about 200 ms for apply; that was not measured.
- Behind a queue, joined packets raise the read p50 by 25-45 ms. On a full link more reads are refused, and events were up to 13 s late.
- While the log is delayed, a large checkpoint takes about 120 s instead of 30, and a download 10-20% longer.
- In an overload a write above 2 KiB takes one more round trip and queues twice: its p50 rose from 1.1 to 1.8 s in one check.
- No request is added to a write or a default read. Each heartbeat has one more GET, and `init` sends 459 requests instead of 44.
- `move` returns 6.5 s later. An emptied log store returns after 5-15 s instead of 0.3 s.
- A stall of a member's process of 0.8 s near the end of a TTL gives that lease the failover period.
- A write that needs a value that is not yet downloaded takes one more round trip. Beside many leases and connections, the pools for requests and responses shrink to a quarter.
- Beside a keep-alive stream, a connection with a backlog uploads 5-10% less. Saturated members grant up to about a third fewer leases. Writes in a stall of the store take one more PUT.
- Undoing a compacted deletion replays the log up to the present.

## Tests

- `mutate` counts a seed only if it passes without the planted bug, and searches 5,000 seeds. Three planted bugs that need a cluster at feature version 4 are now caught only by unit tests, and the simulation reaches no `TimeCorrection`.
- Fresh seeds: none of 1,220 failed after the fixes of 1.40 and of three slow recoveries. Among the seeds of date jumps, 4 of 200 report a late expiry because the checker assumes no restart.
- Weaker than before, by the checkers' reading: the simulation's budget counts only the keys of entries, and it waives progress after a lost survivor. The test of 34.3 checks the measurement and no frames. `BenchmarkGrantBurst` ignores grants that time out. `TestFleetDoesNotDoubleAnOverloadByRepetitions` uses smaller values. `TestMoveBoundsBytesInFlight` no longer covers a window that small entries inflate.
- The tests of a repeated renewal's barrier set a flag instead of building a backlog. No test covers the path from the detector of saturated processors to the window of grants.
- Not seen to fail without their fix, although their cases did: the tests of 12.1, 12.17, 14.1, 14.7, 16.3, 16.8, 22.3, 7.14, 7.37, 33.1, 34.3, 35.3, 35.4, 39.1, 45.2, 45.3 and 45.4, those of packet joining, 27.1, 27.3 and 27.4, and two of the mirror in `tests/operations`.
- Open bugs without an expected-failure test: 45.3, 36.1, 11.26, 10.2, and the remainders of 1.43, 5.17, 6.40 and 41.1.
- `TestStragglerStopsRacingUntilItsLinkRecovers` passes with its seed, but misses its limit with 11 of 40 others, because jitter makes the member look distant. `TestAllRequestsCompleteUnderFaults/all_cut_off` fails on 2 of 300 other seeds.
- `TestShortStallsDelayExpiryByOneGracePeriodAtMost` and `TestTimeToLiveIsALowerBound/wipe` each failed once at a load average above 130. A stall of the CPU can still fail them, so `scripts/test` runs the lease tests alone.
- `TestFailedLockCanBeRepeatedUnderItsRequestID` failed once under the race detector. By reading, it took the position before that had followed the revision; it now reads first.
- The mismatches of `model-check` in the cases of `state` were the checker's: it expected a keys-only read in a write to drop the lease.
- Still to do: 20,000 fresh seeds, the tests on two cores, and `TestStaleReadsWorkThroughStoreOutage`.

## Leads

- A Lock that is resent with the same attempt ID, while `WithdrawCandidate` still retries, may repeat 42.2.
- 17 stock leases of 5 s were lost beside paused or capped members. They fit the stated limit for a client that leaves its renewer, but nobody proved that for each.
- A log store that was silent for 0.8 s caused a failover in 6 of 6 runs, against 3 of 6 with 841b6a2f. Large probes ended the mirror in 3 of 9 simulated runs with link queues of 1 s.
- With eight or more members, a follower without the store accepts writes while its default reads time out. The guarantees now say so.
- Members that reach another server under a target's log store URLs exit with "the end of the log is lost". If only the head resolves wrongly, they fail over.
- An automatic raise while both clocks are ahead alike may refuse UUIDv7 request IDs until that date (by reading). A refused raise writes one entry a second.
- The proxy's own listener has no gate for uploads (39.1), and answers JSON over cleartext HTTP/2 with an error.
- On capped links an abandoned lease expired 84 s late. Four reads got `invalid auth token` after `rotate-keys` and three restarts, once.
- Wider trees, and leaving a slow parent, were not tried at 35 members.
- 20,000 watchers with random starts resumed in 3.6-5.5 s after a bulk load, against 1.3-3.4 s before the shared scan (noisy). In a store outage, a watcher on a downloading member may wait for a value that only its block needs (by reading).
- One member's loader got 0-10 puts a second for 22 s on congested links, once. The proxy committed 26% less against older members, once.
- With 256 MiB and a core that lost the store, one run before the work on speed stalled with all 12 members in the core.
- Three histories of 0.4 had abandoned leases that lasted over 260 s too long, under continuous restarts (probably 3.9). One of them printed only 39 of its 82 violations.
- By reading: a deferred revocation ignores `maxDeletionCount`; a range comparison's proof expires after 128 entries; a nested transaction under `--max-request-bytes 4MiB` can exceed a record.
- Ctrl-C late in `import --follow` leaves its objects. Killed concurrent `init`s with different log stores blocked a later one, once. `helm rollback` under autoscaling may restore an old `replicas`.
- One unreadable chunk probably makes a downloading member restart its restore. The check of 21.7 is skipped while the head's probe is pending.
- The pause and the speed of a move were not measured again at full size.
- `objectstore/retry` has two windows for transfers, and the hedge of 32.1 does not share the replay's code. Each pair should become one.
