# 8.13 The race detector crashed in tests on simulated time

Status: fixed

## Found by

A developer (a model) of the Go client, and the step `race` of `.ci/run`.

## How it showed

Three of 37 runs of package `client` with `-race` ended with a segmentation fault below `runtime.(*timer).unlockAndRun`.

## Cause

In Go 1.26, all timers of a `synctest` bubble share one context of the race detector, and two threads can run them at once.

## Fix

Race builds of the tests of `client` and `internal/proxy` use one processor. None of 60 runs of `client` then crashed.
The other packages are unchanged: their tests on simulated time passed 8 to 120 runs each.

## Cost

Those tests have fewer interleavings under the detector. An independent tester (a model) removed 46 uses of a mutex in `client`, one at a time: it reported 24 on one thread, and 28 on three.

## Test

The step `race`.
