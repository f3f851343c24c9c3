# 9.4 A diverged member serves wrong values until it compares hashes

Status: partly fixed; no fix is possible for the rest

## Found by

The project had recorded it, and an independent tester (a model) of recovery reproduced it on real processes.

## How it showed

With a fork's `state/` copied into its data directory, a member served wrong values for 1.2 s beside two peers. A single member has no peer's hash to compare.

## Cause

A start compared only the checksums in `applied-entries` with the log, and that file is outside the database.

## Fix

A start also reads the entry at the database's position. If the database lacks one of its batches, the member restores before it serves, and keeps the database in `diverged/`.
Apply records every batch that has not expired, so a correct database always passes. The check by dates, which directories of release 0.1 get, is not used: a wrong date can fail it.

The check shows nothing if that entry is truncated, has no batch of commands, or is not returned within 5 s. Nor does it show a state that applied the right entries wrongly, as after a flipped bit in memory.
Only a second computation shows that. A peer's hash before each answer would end the promise that one member serves alone, and a replay on the same machine can have the same fault.

## Cost

One GET at each start from an existing database.

## Test

`TestDatabaseOfForkInOwnDirectoryIsRestored` in `tests/recovery`. The expected failure is `TestDivergedMemberServesNoWrongState` in `internal/replica/recovery`.
The helper `forgeNextEntry` now gives its forgery the IDs of the real batches, so that the tests of arbitration still reach the comparison of hashes.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- About 120 starts after kills and stops, with directories of 0.2 and 0.1.2, restored clusters and date steps, discarded no correct database. A fork's database was found at the start and replaced in two runs.
