# Intermittent tests

## Problem

One intermittent test refused a release (`bugs/53.1-age-from-unlisted-member.md`). An independent model's check then looked for others,
on eight cores, at commits from `d9fa5e5c` to `6ea5a3e3`.

## Runs

| Tests | Runs |
|---|---|
| Packages under `tests/`, whole, except `faults` | 2 to 7 each |
| `tests/faults` | 1 to 4 of most tests, and no complete run of the package |
| Most other packages that use real time, whole | 3 to 14 each |
| Tests under 0.05 s of `client` and `internal/proxy`, with `-test.cpu 2,32` | 600 each |
| Tests under 0.4 s of most other packages, likewise | 30 to 200 each |
| Property tests, whose seeds are random | 30 each |
| With the race detector | 1 to 3 of 13 packages |
| On two cores: the root, `internal/api` and ten packages under `tests/` | 1 each |

That is about 175,000 results. The repetitions cannot exclude a rate of 1% in a process test, and most of those had under 15 runs.

## Failures

All five came with about 30 runnable threads for each core, where CI has 1 to 3. That load was a mistake: it also slowed every run.

| Test | Failures | Cause | State |
|---|---|---|---|
| `TestEachFault/network` | 1 of 2 | The faults ended before any fenced write was refused, so the coverage was too low. No check had a violation. | Fixed |
| `TestMembersMissAMoveAndTheMoveBack`, `TestMoveIntoAndOutOfLogStores` | 1 of 2 each | `move` was killed after its 120 s, while it copied from members that replace checkpoints every 500 ms and keep 1 s of log. | Unchanged. With five tests on eight cores, the timed moves of the package took at most 36 s. |
| `TestVerifyFindsNoProblemDuringWritesAndTruncation` | 1 of 3 | Truncation overtook `verify` ten times, which it reported. | Unchanged |
| `TestIdleConnectionsLeaveDescriptors` | 1 of 44 | The member reset the connection of a scrape. By reading, a flood that takes seconds to accept fills the spare slots with dismissed connections. This is not confirmed. | Unchanged |

## The coverage of locks

One holder in 16 abandons its lease, and faults delay that expiry. If the first holders of the lock and of the election both do so, a short
test can end without a refused write, at any load. One passing run of `TestFaultsThroughProxy` had only 10 ownerships, against a minimum of 4.

Only `TestFaultsOnRealStores` extended its load until the coverage was reached, for at most 30 s. `checkHistory` now does that for every test with the
workload of locks. The minimums are the same, but operations after the last fault can now satisfy them.

## On two cores

`TestMoveIsKilledAtEachStep` failed in the one run of `scripts/test`, with no violation in its history. It kills `move` after the seal, and the repeated command took 25 s.
Members rightly log an error once a sealed move is unfinished for 10 s, and the harness refused any error. That test now accepts this one line.
An independent model's review agreed that the test was wrong, but the 25 s are unexplained, because the killed command's output is discarded. The test now bounds that outage only by its timeout of 2 minutes.
`TestMoveIsKilledAboveVacantPositions` and `TestRelease` could fail in the same way.
