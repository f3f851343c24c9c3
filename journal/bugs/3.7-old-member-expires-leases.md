# A member of 0.1.2 expires renewed leases after refused writes

Status: open

## Found by

The project had recorded it.

## How it showed

During a rolling upgrade from 0.1.2 the store refused writes for 10 s, and 6 of 18 renewed leases of 5 s expired.

## Cause

That release counts time while the store answers reads. Its expiry can be the first command to commit after the outage.

## Fix

None. An upgraded member cannot write during the outage, and cannot keep the old one from claiming the next position. It also has to apply the expiry as the old one does, or their states diverge. The fault ends with the last member of 0.1.2.

## Cost

None.

## Test

`TestRenewedLeaseSurvivesRefusedWritesDuringAnUpgrade` in `tests/leases`, an expected failure.
