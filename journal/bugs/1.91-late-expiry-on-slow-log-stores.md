# 1.91 Leases expire late on slow log stores without peer links

Status: open

## Found by

The simulation: seed 20000731008, of 1,000 fresh ones with a mirrored log.

## How it showed

Two members without peer links, with a PUT budget of 30 and log stores at a median of 70 ms, left leases unexpired for 167 s without a fault. Apply voided 93 expiries for their age.

## Cause

The first diagnosis was wrong: the 93 expiries were the lease timers' probes, which name no lease. The simulation no longer counts those.

The lease had the reconnect period of 150 s, and the members' serving time ran at 65-80% of real time. A store call counts as an interruption once it takes 1 s and three times the faster of the last two calls.
Here barriers take about 0.15 s and writes 1-2 s, so most writes stop the clock. The seed's scenario failed in 7 of 24 schedules.

## Fix

None. A separate limit for writes would count their stalls as time in which clients could renew, which risks an early expiry. If every write is that slow, the test shows serving time at a tenth of real time. Log stores are meant to be much faster.

## Cost

None.

## Test

`TestServingTimeKeepsUpIfOnlyWritesAreSlow` in `internal/replica/lease` is expected to fail.
