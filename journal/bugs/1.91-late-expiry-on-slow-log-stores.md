# 1.91 Leases do not expire on slow log stores without peer links

Status: open

## Found by

The simulation: seed 20000731008, of 1,000 fresh ones with a mirrored log.

## How it showed

Two members without peer links, with a PUT budget of 30 and log stores at a median of 70 ms, left leases unexpired for 167 s without a fault. Apply voided 93 expiries for their age.

## Cause

An expiry is void if it commits over 16 positions and 3 s after the state that its member saw. A claim takes three round trips here, a fetch two, and the members compete for each position.
That this makes the expiries too old is an inference from the counts. Their path was not traced.

## Fix

None. Log stores are meant to be much faster than that.

## Cost

None.

## Test

`go run ./internal/testing/simulation/simulate -seeds 1 -first-seed 20000731008` fails.
