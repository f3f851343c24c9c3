# The parts of the log's protocol

## Problem

At `83d10da`, `log.protocol` had 48 fields and 196 methods in 33 files. Its state was grouped in structs, but every
method could change every field. Fifteen files touched the state of the store checks, and the safety condition of a claim
was the last operand of a scheduling expression. The package had six assertions. Tests of a check set its private flags.

## Decision

| Part | Owns | Its interface to the protocol |
|---|---|---|
| `integrity.Checker` | Pins, tail verification, scans, witnesses, missing entries, conflicts, audits, self-tests, confirmations | Positions and times in; `Requests` and the `Can` methods out |
| `tree` | The role, the parent and the followers | `treeHost` (7 methods) and `probeDelegator` (2) |
| `barriers` | Epochs, proofs, probes and their sharing | `probeHost` (4 methods) |
| `group` | Peers, the mesh, routes, heartbeats, stragglers | None: it never calls the protocol |
| `relay`, `budget`, `writeProgress` | Entries for peers; request limits; the write stall | None |

`stepContext` holds the time and the effects of a step, and `window` the positions. No part has a `*protocol`.

| `protocol` | Fields | Methods | Files |
|---|---|---|---|
| Before | 48 | 196 | 33 |
| After | 26 | 98 | 19 |

Planned work has one place each:

| Change | Place |
|---|---|
| Shared identity checks | `integrity/confirmation.go`: `HoldResponse` decides what a response waits for, and `CanRelay` what may be passed on |
| A mirrored log | `logstore` for the requests; `HoldResponse` and `ObserveNotFound` for what decides a position or proves the tail |
| Flow control | Every message passes `stepContext.sendTo` or `sendToEach`, and every repeated claim or GET passes `budget` |
| Wider trees | `tree` and `topology` |

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| Give the checker the protocol's slots through an interface | Its tests would need a model of the slots. It keeps its own maps of decided checksums and missing entries instead, and asserts that each position is decided once and committed in order |
| Leave the pins in the protocol | `CanClaim` would be half of the condition, and confirmations change pins |
| Return check requests with the other requests, at the end of a step | That reorders peer messages, so the simulation could not have shown the move to be exact. The checker has a callback |
| A package for the tree | It shares the batch pool, the peer state and the message types with the core. All three would have to be exported first |
| Delete all four fields of `Tuning` that only tests set | Without `CoreSize`, `FanOut` and `LargeEntryBytes`, the simulation needs 8 members for a follower, dozens for a second level, and entries of 15 kB for a fingerprint. Only `RacerCount` was deleted |

The tree's side remains wide: the protocol calls 28 of its methods. The parts in package `log` are separated by convention, and only the checker by the compiler.

## Evidence that the moves changed nothing

Each move was compared with its parent commit:

- `simulate -digests` on seeds 1-200 and on 100 seeds from 1,000,000,000, which have followers. A digest covers the time and content of every log object and answer.
- The figures of the simulated benchmarks `PeerFaults/before`, `TreeFaults/tree`, `SimulatedLatency` and `SequentialWrites`, 87 cases in all.

Digests, event counts and figures were equal. The count of Pebble's log lines had to be excluded: it differed by 0.4% beside equal digests.

## The last comparison with fixed racer counts

`Tuning.RacerCount` served this table, in simulated ms, which `BenchmarkStores` of `83d10da` prints.

| Preset | Racers | Write p50 / p99 | Best p99 of any fixed number of racers | PUT/s |
|---|---|---|---|---|
| `s3` | 5 | 62 / 85 | 86 | 235 |
| `s3-correlated` | 5 | 73 / 115 | 113 | 236 |
| `s3-conflict` | 1 | 79 / 131 | 119 | 120 |
| `r2` | 1 | 79 / 125 | 124 | 120 |
| `seaweedfs` | 1 | 79 / 130 | 123 | 120 |
