# Independent check of the shared identity check, flow control and isolation

A model that wrote none of this code read it and ran real processes on a shared 32-core machine, at a load average of 80 to 400.
The drivers were temporary variants of `internal/dev/testbed` and of tests on `testcluster`, and are not in the repository.

## Deletion of the prefix: nothing found

Thirty clusters ran, one for each pair of a mistake and a topology. The mistakes were to delete `cluster.json`, to give it another cluster ID, and to delete all objects.
The topologies had 4 or 10 members: undisturbed, with members cut from the store or from their peers, with a paused member, and with half the members on 0.3 at feature version 4.
A proxy delayed each response for `cluster.json` by 300-900 ms. Stock clients and the Go client sent puts, deletions, grants and renewals. A Lock or Campaign call waited on every member, and its owner unlocked after the mistake.

| | Count |
|---|---|
| Writes acknowledged that began before the mistake | 32,523 |
| Writes that began after it | 31,185 |
| Of those, acknowledged | 0 |
| Lock or Campaign calls that succeeded | 0 |
| Runs in which a watch saw such a write, which feature version 5 allows | 17 |

The control, a build without the wait for coverage, acknowledged 51 such writes and granted all five locks in one run. Hedged renewals were read, but not forced.

## Flow control: congestion ended stock sessions

Each run had 140 stock clients with a lease of 10 s, and an overload of 24-30 s. A `concurrency.Session` ends when its keep-alive channel closes, so the table counts those.
`testbed congestion` calls `KeepAlive` again, and therefore reported no lost lease in the same runs.

| Members, Mbit/s | Overload | Sessions ended | With the change below, one run |
|---|---|---|---|
| 5, 20 | 5,000 puts of 900 bytes a second | 107-140 | 0 |
| 5, 20 | As many deletions of 900-byte keys | 121-136 | 0 |
| 5, 30 | 5 puts of 1.4 MB a second | 118-140 | 0 |
| 7, 60 | `--log-rate 1.5MB --burst-factor 12` | 17 | 0 |
| 5, 80 | Three uplinks drop to 3 Mbit/s, at 1 MB/s of log | 131 closed channels | 19 |
| 5, 2,000 | The first row's puts, as a control | 0 | |

Renewals took about 1 s. But the write stall was the age of the member's oldest batch, including its wait for the window, even while other own batches committed.
From 1 s every member counted as bypassed, and from 2.5 s as without the store, so each ended its keep-alive streams and discarded their results.
The first guess, to ignore only the bypass on congested links, left 55-134 ended sessions. The change that works restarts the stall at each own commit while the group's links are congested.

No cluster of this release stayed collapsed. Further triggers were a flood of renewals, one downlink of 3 Mbit/s, and downlinks of a fifth of the uplinks with 400 ms of buffer.
In runs with a normal p99 under 115 ms, recovery took up to 7 s. It exceeded the target of 5 s with values of 1.4 MB, with the deep buffers, and once after the deletions.

A mixed cluster is not protected. With one member of 0.3 among five, a burst of 10 s left writes failing for 32 s in one run, and beyond the observed 30 s in another, where the other four had recovered.
Without that member, recovery took 1 s.

## Isolation and the connection limit: nothing found

Four clusters of four members, two with authentication, had one or two members isolated three or four times, once for 42 s. Stock clients with one, two and four endpoints, and one behind the proxy, sent 46,261 writes of distinct keys.
None applied twice, none that failed with `there is no connection available` had an effect, and each watch delivered as many events as there were keys.
In the first pair of runs, under the highest load, 134 calls failed with gRPC's `closing transport`, which `clientv3` does not repeat. That did not recur, and its cause is unknown.

5,000 stock clients from 100 addresses used one member with a limit of 4,032 connections for 40 s. All 8,461 writes succeeded, and each applied once.

## Changed fault tests

| Test | Change |
|---|---|
| `TestLatencyRecoversAfterOverload` | No longer an expected failure. Its writes pass a model of admission, so it does not cover the real gate |
| Recovery in the simulation | Weaker: 20 s instead of 5 s for unlinked groups, and the first normal sample passes. Bulk writes pass a model of admission |
| `checkIdentityCheckCount` | Allows 2.5 reads of `cluster.json` for each claim instead of 1.5, as the design needs. The bound on all GETs is unchanged |
| The harness of package `log` | Defaults to feature version 5, so its peer and tree faults no longer run at version 4, which every upgrade passes through |
| Lag of most members | Its tests were removed with the 10 minutes of delay that they covered |

The other changes by these mechanisms keep or tighten their limits.
