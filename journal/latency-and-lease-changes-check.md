# Check of the changes to latency, leases, flow control and the request path

This check read the changes from 58caebad to 9c57fa3f, and ran them as separate processes on a loaded machine.
It found no lost write, wrong answer or early expiry. It found [10.1](bugs/10.1-oversized-write-on-follower.md) and [10.2](bugs/10.2-burst-above-body-limit.md).

## Recorded histories

The combined runs had TLS, authentication, stock clients, the Go client, the proxy and constant truncation. Closed-loop clients compared, replaced and read values of 8 KiB.
Each fault of `tests/faults` ran on top of random store failures and peer partitions, and in three cases of five with each member's incoming peer links capped at 2-20 Mbit/s.
Runs without members of 0.3 also had moves between providers, with one member paused and one wiped, and key rotations. Links to the store and to clients were not capped.

| Run | Commit | Faults | Acknowledged writes | Violations |
|---|---|---|---|---|
| Combined, 10 members, 80 MB, 1 move | 716aa612 | 21 | 26,271 | 0; ended early |
| The same, 2 moves, 33 starts that served during the download | 1d69b852 | 23 | 28,657 | 0 |
| The same, 3 moves, 49 such starts | 9c57fa3f | 37 | 21,920 | 0 |
| Combined, 6 members, half of 0.3 | 716aa612 | 50 | 27,577 | 0; ended early |
| Combined, 8 members, half of 0.3 | 9c57fa3f | 41 | 13,615 | 0 |
| Combined, 3 members with the race detector, 2 moves | 9c57fa3f | 14 | 4,957 | 0, and no race |
| `TestRandomFaults/keys` through the proxy | 9c57fa3f | 6 | 25,471 | 0 |
| `TestRandomFaults/access`, 154 revocations | 9c57fa3f | 19 | - | 0 |
| A move out of a full bucket under load, twice | 716aa612 | - | 2,006 | 0 |

The two runs that ended early met a timeout of the test, one in a move and one in a truncation, while the store failed a quarter to a third of the writes.
Both were still making progress. The later combined runs lowered those rates during these two steps.

`TestRandomFaults/access` cannot pass with `-through-proxy`: that workload sends only to members, and the test waits for writes through the proxy. This is older than the changes, and open.

## Single mechanisms

- **Unread renewals.** One stream renewed 30,000 leases of 12 s, far above its limits, for 80 s on a store of 600-1,200 ms. None expired while it was renewed, and the abandoned half expired afterwards.
  Meanwhile another client's lease of 5 s that was never renewed lasted 68 s, against 9.5 s without the saturation. That equals the delay for a lag, but the members' records were not inspected.
  Within the reconnect period of a start it lasted 154 s, in a run that also had a stall of the machine. So one stream delays the expiry of all of its member's leases that no stream has renewed.
- **Grants.** Two single grants during that backlog took 0.8 s, as without it. The limit of 50 a second was not reached.
- **Delivery of events on workers.** 600 streams, some of which stopped reading or resumed, got 2.1 million events and 101,000 progress notifications in order, in one plain run and one with the race detector.
- **Read only:** the vacancy reports, the cancelled compactions at Open and the direct encoders have no test here beyond the runs above. Pebble disables automatic compactions while Open waits, so a cancelled one does not start again in that time.

## Changed tests

| Test | Strictness |
|---|---|
| `recordHashes` in `tests/faults/maintenance.go` | Equal. Revision 0 compared different revisions |
| `verifyWithoutQuota` in `storelimits_test.go` | `verify` no longer sees the bucket before both listings are back, but their return is now required |
| `TestFaultsOnRealStores` | Stricter in its budget. `check-store` no longer runs under load, and a failed fault skips the check of the history |
| Peer and tree faults | Equal at version 5. Version 4 is new, and seven partitions share one expected failure, so their GET rate and p99 have no bound there |
| `TestOneProberSpendsTheBudgetAndOthersKeepSamples` | Equal limits. It no longer covers the 3 s in which the core may still change |
| `TestGrantsArePacedOnlyDuringABacklogOfRenewals`, which is new | Its last form sets the queue's counters, so no test shows that real renewals start the pacing |
| `TestNumericFlagsOfToolsWorkOrAreRefusedByName` | Slightly looser: any flag may be refused with `outside the retained log` |
| The others | Equal: moved, renamed or extended |
