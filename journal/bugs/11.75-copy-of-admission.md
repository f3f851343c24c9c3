# 11.75 The tests of overload used copies of the admission gate

Status: fixed

## Found by

An independent model's check of the tests.

## How it showed

The log's tests and the simulation each restated the gate `LogSpace`, so no change to the real one could fail them. Both had drifted: neither let a small write start a second batch, and the simulation's had no queue and no shedding.

## Cause

`admission.Controller` runs on the real clock, and measures the real processors.

## Fix

`admission.SteppedLogSpace` runs the real gate, with its queue, limits and refusals, on its caller's clock. `simadmission` steps it on simulated time, and both copies are deleted.
The other gates stay outside, because their rates follow the processors. The tests have one connection for each member.

## Test

The overload tests of `internal/log`, and the simulation's capped seeds. One of them failed with the real gate: see [11.26](11.26-slow-recovery-of-unlinked-members.md).
