# 1.44 Processes without peer links exceeded the GET budget

Status: open; no fix was tried

## Found by

The simulation, with seed 83009343.

## How it showed

Four processes without peer links, two under each name, sent over 3,064 GETs in 5 s with a PUT budget of 100. That is 1.5 times their GET budget. It was not shown on real processes.

## Cause

Not established. Each process polls a position every 5 ms while another's claim is in flight, on a store of 70 ms. The seed passes on `e79f79a`, where its schedule may differ.

## Fix

None.

## Cost

None.

## Test

`TestSeedsOfKnownBugs` in `internal/testing/simulation` has the seed as an expected failure.
