# 6.32 `log KEY` failed when a truncation overtook it

Status: fixed

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

With `--log-retention 3s`, it could exit with `the cluster has truncated its log`.

## Cause

With a recovery window below an hour, the search starts at the oldest entry, and the tool holds no pin.

## Fix

It prints one error entry that names the truncated positions, as it does for a missing entry, and continues above them.

## Cost

None.

## Test

`TestLogListingContinuesAboveTruncation` in `internal/ops/replay`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Eight searches that a truncation overtook named the positions and exited with 0; the earlier build exited with 1.
