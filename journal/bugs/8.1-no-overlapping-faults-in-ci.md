# 8.1 CI never ran overlapping faults

Status: fixed

## Found by

An independent tester (a model) who read the tests.

## How it showed

No script passed `-random-faults`, so CI had no fault run with followers, rotations or overlapping faults. The test also repeated `rotate-keys` and `settings` after any error.

## Cause

`TestRandomFaults` is skipped without that flag.

## Fix

`TestOverlappingFaultsWithAuthentication` runs six faults and six rotations on nine members, with authentication and a proxy. Each runs on top of random store faults and peer partitions.
`-fault-seed` (default 1) fixes the targets, partitions and store settings. Durations, the kind of outage, the workload and the fate of each store request still vary.
Administrative commands are repeated only after an error that a fault explains. Faults across a truncation overlap only in the long test.

## Cost

The test took 40-115 s on a loaded machine.

## Test

It passed 14 of 14 runs without a seed, two of them on two cores, and 10 of 10 with the default seed, one of them on two cores.
