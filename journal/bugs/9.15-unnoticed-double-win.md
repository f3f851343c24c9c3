# 9.15 Simulated members did not stop within 5 s of a double win

Status: fixed

## Found by

The simulation, before release 0.2.

## How it showed

On rare seeds, no member stopped after the store had overwritten an entry. The commit before `cdcd095` shows it on 1 of 1,941 seeds with that mistake: seed 31273, with one member.

## Cause

A second success for a position below the member's pins started only an audit. That finds nothing if the member knows the entry that overwrote the other.

## Fix

`cdcd095`, which is part of 0.2, also starts the self-test. Its change to `conflict.go` alone makes seed 31273 pass.
The present code showed no such failure in 4,600 seeds with that mistake, nor in 13,200 shortened ones that always had it under load.

## Cost

One self-test for each such response.

## Test

`TestSecondSuccessBelowThePinsStartsSelfTest` in `internal/log`.
