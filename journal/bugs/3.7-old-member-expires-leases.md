# 3.7 A member of 0.1.2 expires renewed leases after refused writes

Status: ended in 0.4, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: open; no fix is possible, and an attempt at a part failed

## Found by

The project had recorded it.

## How it showed

During a rolling upgrade from 0.1.2 the store refused writes for 10 s, and 6 of 18 renewed leases of 5 s expired.

## Cause

That release counts time while the store answers reads. Its expiry can be the first command to commit after the outage.

## Fix

None. An upgraded member cannot write during the outage, and cannot keep the old one from claiming the next position. It also has to apply the expiry as the old one does, or their states diverge. The fault ends with the last member of 0.1.2.

A peer link helps by accident: the old member passes no barrier while it knows of an open position. An upgraded member gets that link only after the old one's next heartbeat, so an attempt made it wait for its links before it served. It was undone for two reasons:

- The original case then passed in one run, but a linked pair still lost its renewed lease in 5 of 9 runs of the test below.
- The upgrade took 18.7 s instead of 0.3 s, and a client with only that endpoint lost 10 of 10 leases of 15 s, with no fault at all.

## Cost

None.

## Test

`TestRenewedLeaseSurvivesRefusedWritesDuringAnUpgrade` in `tests/leases`, an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case still loses 14 of 18 leases. The argument holds.
