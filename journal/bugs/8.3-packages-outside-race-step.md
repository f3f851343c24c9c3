# 8.3 Two packages were outside the race step

Status: fixed

## Found by

A review (by a model) of the tests.

## How it showed

`internal/log` and `internal/state` never ran under the race detector.

## Cause

They were left out for their run time.

## Fix

CI now runs the tests of `internal/state` that share scan slots between goroutines. The log's tests run one task at a time on a simulated scheduler. Both whole packages passed once under the detector on `1e0494c`, in 16 and 20 minutes. A later change to them needs that run again.

## Cost

A few seconds of CI.

## Test

The step `race_state` of `.ci/run`.
