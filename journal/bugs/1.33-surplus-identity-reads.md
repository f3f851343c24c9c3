# 1.33 On a slow store, a member reads `cluster.json` several times for each check

Status: fixed

## Found by

A developer (a model), from a tester's lead.

## How it showed

With a latency of 700 ms, a member that followed 20 entries of another one sent 80 to 86 GETs of `cluster.json`. No answer was wrong.

## Cause

The first hedge of the check came after 100 ms, whatever the store's latency.

## Fix

The hedge waits for 1.25 times the lower of the last two latencies, and as before for at most a second. The same runs send 29 to 34 GETs.

## Cost

On a slow store, a lost check is repeated later.

## Test

`TestIdentityReadsAreNotHedgedAtTheUsualLatency` in `internal/replica/recovery`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only (the journal entry).
- With two and three writing members at 700 ms, the GETs of `cluster.json` fell by 15% (184 to 156, and 363 to 307).
