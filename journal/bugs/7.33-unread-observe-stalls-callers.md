# 7.33 One caller's unread Observe streams stalled the other callers of a proxy

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

One caller stopped reading 200 `Observe` streams whose leader had a value of 500 KB, on a member with `--memory-mib 1024`. Another caller's event took 30 s, and its range read timed out.

## Cause

The proxy stopped reading a member's stream while its caller did. The unsent responses filled the memory share that all its callers have in common. [7.8](7.8-proxy-slow-link-and-caller.md) had covered only watches.

## Fix

The proxy buffers up to 1 MiB for an `Observe` stream. If the caller then reads nothing for 1 s, it closes the member's stream, and the caller's ends with `Unavailable`, without a gap.

## Cost

A caller that far behind must observe again. Unread `RangeStream` calls are [7.39](7.39-unread-range-streams-stall-proxy.md).

## Test

`TestUnreadObserveReleasesItsMemberStream` and `TestObserveOfSlowCallerGetsEveryValue`. In the tester's case on real processes, the slowest event and read take 0.65 s (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- In the original case, the other caller's slowest event took 0.6 s instead of 30 s (one run). The fix's own test was not run.
- In the original case another caller's slowest event and read took 0.39 s (one run).
