# One racer after a stall of the store

## Problem

On seven and on 35 machines, the log sent one claim for each position for over 15 s after a stall of 5 s. The store's stage of a write took 61 ms instead of 40 on seven. On 35, the log ran at 210 positions a second instead of 47, and followers fell behind.

A member takes a loser that is much slower than a usual race as a sign that the [store locks the key](real-stores.md). After a stall, every claim in flight is that slow, and eleven in a row turn racing off.
Only lost hedges then update the measurement, and they are rare.

## Options

| Option | Verdict |
|---|---|
| Ignore the requests that span a time without answers | Not built. On a store that locks, a member that loses several races in a row gets no answers either, so it might never find out |
| **Ignore a slow loser if a race was as slow meanwhile, or its own is undecided** | Chosen. A lock delays only the losers |

Seven simulated members, from 2 s after a stall of 5 s: one racer and a write p50 / p99 of 64 / 87 ms before, five and 44 / 67 after. The presets of stores that lock or reject still get one racer.

The test is `TestAllRacersReturnAfterStallOfStore` in `internal/log`.
