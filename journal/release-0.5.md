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
| Tests | 11.38, 11.71, 11.75; a missing privilege fails in CI; CI has moves and lost log stores | 11.42, 11.82, 11.84; 11.73 (groups without peer links keep 20 s) | 11.76, 11.77, 11.81, 11.87-11.90, and a part of 11.72 |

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
| The second fixes of leases and uploads | 45.1*, 45.2 (P1), 45.4* (P1; outside a backlog) | **45.3** (P1), reduced |
| The fixes of disks and store connections | By undoing its cause, 47.1* (P1) | |
| The last fixes of clients, leases, uploads and the log | 48.1* (P1), 48.2* (P1) | |
| CI | 53.1, 53.2 | |
| The core: ten members, with every mechanism and fault in one record | None found | |
| Clients, leases and uploads again | 50.1 (P1), 50.2 (P1), 50.6 | **50.3** (P1, reduced; also 58.1), **50.4** (P1), 50.5 |
| The operator's tools again; the data of every release | 51.2; 51.3, 51.4, 51.5 (documents only) | 51.1* |
| The fix of 50.1 | 54.1*, 54.2 (P1) | **54.3** (P1; also 56.2) |
| The fixes of 45.3 and 50.2 | 55.1* (P1) | 55.2*, kept as a cost |
| Fresh seeds | 56.1 (documents only) | 56.3 |
| The fix of 50.3, and the final binaries | 57.1* | 58.2 |

27.1-32.1 and 34.3 were regressions of the work on speed, and those marked * of the fixes after it. Only 44.2 lost an acknowledged write, and only 42.1, 42.2, 50.1, 54.2 and 54.3 gave a wrong answer.

**Only read by a checker:** the fixes of 16.8, 32.1 and 42.1, the window of grants and the detector of saturation. Nobody reran 47.1's almost full disks after its cause was undone.

## The release's checks

After 7547e124 only one error message of `move` changed (53.2), and these checks did not run again.

| Check | Commit | Result |
|---|---|---|
| A record of ten members with TLS, authentication, the Go client, the proxy, truncation, capped links, wipes, a mirror, and moves there and back | 7547e124 | Two runs, 98,124 writes, no violation. The checker found all 13 corruptions of each record. It flags a late expiry only beyond 200 s, and the longest, 84 and 106 s, were not traced. 0.4 passes it too. |
| `scripts/test-upgrade` from 0.4 at 1x, with a rollback | 7547e124 | Passed with one bucket and with a mirror, once each. Under its faults, writes took 53 / 1,425 and 172 / 1,851 ms |
| The data of f56d446, cc6ec30, 04ffa0f, 0.3 and 0.4 | d9fa5e5c | Each opens whole, through restarts, wipes and restores |
| Models and planted bugs | 4b93396d | Passed |
| 20,000 fresh seeds of all kinds | 92005124 | 6 failed: four by faults of the checkers, of which three are corrected, and two as 56.3. An earlier 15,000 had 23 failures: three slow recoveries (11.26), and the rest mostly [false violations](simulation-checks-0.5.md), of which not each was run again. |
| The README's first commands, from a fresh clone | 7547e124 | Passed |
| `scripts/test` on two cores | 92005124 | 67 minutes. `TestMoveIsKilledAtEachStep` [failed](intermittent-tests.md#on-two-cores), and passed alone after a correction. The other 101 packages passed. |
| The reference load against 0.4 | 6ea5a3e3 | No cost; see the figures |

### Cases

All 322 cases ran. Those outside `congestion/` ran at d9fa5e5c, groups 12 and 14 three times.

| Group | Passed at d9fa5e5c | Later |
|---|---|---|
| 12 | 40 of 42, and all when adapted | 40 of 42 at 7547e124 |
| 13, with `bulk-puts-*` | 13 of 15 | 14 of 15 at 7547e124 |
| 14, with `wipes/model-check` | 11 of 11 | 10 of 11 at 7547e124 |
| 15 | 6 of 7 | 7 of 7 at b9ac42af; at 7547e124 three ran, and passed |
| 16 | 9 of 10 | 8 of the 9 that finished at 7547e124 |
| 17 | 6 of 7 | The same |
| `congestion/` | | 8 of 8 at b9ac42af, once |
| The others | 196 of 222 | |

| Case that does not pass | Why |
|---|---|
| `remaining/renewal-flood-delays-expiry` | 11.23 |
| `truncation/minio-partition-during-put` | 1.18 |
| `coordination/expiry-backlog` | 3.9; it passes alone |
| `known/two-winners`, `known/lagging-replica`; `upgrade/restore-below-previous-release` | The store breaks its contract (1.9); two clocks are wrong alike (6.4). As in 0.4. |
| `coordination/rolling-restart-extends-lease`, `coordination/repeated-restarts-prevent-expiry` | They expect no reconnect period, and fail on 0.4 too |
| `wipes/model-check` | It failed in one of five runs, probably by 58.2 |
| `limits/watch-streams-displace-renewals`, `limits/costly-handshakes-stall-member` | Each failed once on saturated cores. The first loses leases if its load generator is starved, and none if the member is. |
| `reuse/expired-raise-ends-rollback`, `state/request-id-aliasing` | Their setup is refused: feature version 4, and such an ID |
| `operator/old-member-rotation-drops-move-origin`, `known/upgrade-loses-leases`, `recovery/gap-unnoticed-below-feature-version-3` | They need an older release to serve, and pass when adapted |
| `known/retry-loses-response-at-version-2`, `recovery/history-omits-first-entries`, `upgrade/raise-leaves-lock-key` | They need a lower feature version. At 5 they pass, without their trigger. |
| `reuse/repeated-move-trusts-incomplete-head`, `clouds/azure-copy-lacks-md5` | Their setup no longer reaches the trigger; they pass when adapted |
| `recovery/revert-exceeds-txn-limit`, `recovery/revert-stops-at-large-value` | They pass with `--allow-split` |
| Six of `dependencies/minio-*`, two of `log/seaweedfs-*`, and three more of `truncation/` | Their harness omits `--assume-durable-store`; they pass with it |

`operator/rollback-at-last-seal-forks-cluster` passes, probably only because 0.3 cannot serve at version 5. The two `bulk-puts-*` cases passed before their fix too.

## Figures

| | 0.4 | Now |
|---|---|---|
| Leases lost of 4,000 after a reset of TLS connections; beside watch streams | 2,327; 765 | 0; 0 |
| Leases lost of 250,000, with three members on two cores of an idle machine (three runs each, at d9fa5e5c) | 0; 6,881 once on shared cores | 0. The grants took 19-23 s, against 19-25 s |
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

At 6ea5a3e3, alternating with 0.4 on a separate machine, with no wrong answer. Two more pairs at 1x, on a contended host, had a write p99 of 82-85 against 85-121. 35 members were not run again.

| Case | Runs | 0.4 | Now |
|---|---|---|---|
| 1x: writes; reads | 4 | 49-51 / 78-84; 35-36 / 53-57 | 49-50 / 78-82; 34-35 / 53-55 |
| 1x: the bill; cores | 4 | $4,374-4,444; 11.1-12.3 | $4,423-4,439; 11.0-11.3 |
| A zone dies at 2x: the worst second (**target 125, met in three runs of five**) | 5 | 113, 122, 133, 135, 152 | 112, 114, 125, 126, 137 |
| A store at 5 ms: writes; one client | 3 | 9.0-9.1 / 13.6-14.3; 6.6-6.7 / 7.4 | 9.0-9.1 / 13.6-14.2; 6.5-6.8 / 7.3-7.6 |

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
- Each Lock attempt of the Go client or the proxy has one more command, and takes about 2 ms longer. A new connection needs up to two more round trips for a large put.
- On a slow store, members send empty commands beside renewals, and the lease of a client that exits more often gets the failover period (55.2).

## Tests

- `mutate` counts a seed only if it passes without the planted bug, and searches 5,000 seeds. Three planted bugs that need a cluster at feature version 4 are now caught only by unit tests, and the simulation reaches no `TimeCorrection`.
- Weaker than before, by the checkers' reading: the simulation waives progress after a lost survivor, and exempts more low TTLs in a replay. `TestLatencyRecoversAfterBurstIntoDeepBuffers` holds only two chosen seeds to 5 s. Operations after the last fault count for the coverage of locks. One limit rose with the fix of 57.1. `TestMoveIsKilledAtEachStep` bounds its outage by 2 minutes instead of 10 s. The test of 34.3 checks the measurement and no frames. `TestFleetDoesNotDoubleAnOverloadByRepetitions` uses smaller values. `TestMoveBoundsBytesInFlight` no longer covers a window that small entries inflate.
- The tests of a repeated renewal's barrier set a flag instead of building a backlog. No test covers the monitor's calls of `probeSlowLog` and `remeasureLatency`, or the cap and the release of a stream's extensions.
- Not seen to fail without their fix, although their cases did: the tests of 34.3 and 45.4, those of packet joining, 27.1, 27.3 and 27.4, and two of the mirror in `tests/operations`. The test of 22.3 fails only for a missing log line, and that of 16.3 misses a self-test that is not repeated.
- 58.2 has no expected-failure test.
- `TestStragglerStopsRacingUntilItsLinkRecovers` passes with its seed, but misses its limit with 11 of 40 others, because jitter makes the member look distant. `TestAllRequestsCompleteUnderFaults/all_cut_off` fails on 2 of 300 other seeds.
- `TestShortStallsDelayExpiryByOneGracePeriodAtMost` and `TestTimeToLiveIsALowerBound/wipe` each failed once at a load average above 130. A stall of the CPU can still fail them, so `scripts/test` runs the lease tests alone.
- `TestFailedLockCanBeRepeatedUnderItsRequestID` failed once under the race detector. By reading, it took the position before that had followed the revision; it now reads first.
- The mismatches of `model-check` in the cases of `state` were the checker's: it expected a keys-only read in a write to drop the lease.
- [A search for intermittent tests](intermittent-tests.md) ran most process tests fewer than 15 times, so a rate of 1% is not excluded.

## Leads

- If a resent Lock's put applies while that of the call with the claim is refused for overload, nobody withdraws the key until the client's next attempt or cleanup (by reading).
- An outage of a move's target at a member's first read after the seal ends that member, and could end all at once (by reading). Later checkpoints seem to reuse an unreadable chunk, with no alert.
- Without peer links and under writes, a stall that an outage of writes follows closes keep-alive channels.
- 17 stock leases of 5 s were lost beside paused or capped members. They fit the stated limit for a client that leaves its renewer, but nobody proved that for each.
- A log store that was silent for 0.8 s caused a failover in 6 of 6 runs, against 3 of 6 with 841b6a2f. Large probes ended the mirror in 3 of 9 simulated runs with link queues of 1 s.
- With eight or more members, a follower without the store accepts writes while its default reads time out. The guarantees now say so.
- Members that reach another server under a target's log store URLs exit with "the end of the log is lost". If only the head resolves wrongly, they fail over.
- A refused raise writes one entry a second.
- The proxy answers JSON over cleartext HTTP/2 with an error.
- On capped links an abandoned lease expired 84 s late. Four reads got `invalid auth token` after `rotate-keys` and three restarts, once.
- Wider trees, and leaving a slow parent, were not tried at 35 members.
- 20,000 watchers with random starts resumed in 3.6-5.5 s after a bulk load, against 1.3-3.4 s before the shared scan (noisy). In a store outage, a watcher on a downloading member may wait for a value that only its block needs (by reading).
- One member's loader got 0-10 puts a second for 22 s on congested links, once. The proxy committed 26% less against older members, once.
- With 256 MiB and a core that lost the store, one run before the work on speed stalled with all 12 members in the core.
- Three histories of 0.4 had abandoned leases that lasted over 260 s too long, under continuous restarts (probably 3.9). One of them printed only 39 of its 82 violations.
- By reading: a range comparison's proof expires after 128 entries.
- Killed concurrent `init`s with different log stores blocked a later one, once. `helm rollback` under autoscaling may restore an old `replicas`.
- The check of 21.7 is skipped while the head's probe is pending.
- The pause and the speed of a move were not measured again at full size.
- `objectstore/retry` has two windows for transfers, and the hedge of 32.1 does not share the replay's code. Each pair should become one.
