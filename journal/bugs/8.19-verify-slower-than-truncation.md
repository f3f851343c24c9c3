# 8.19 `verify` gave up when each attempt outlasted the log retention

Status: partly fixed; the test can still fail on an overloaded machine. The tool's error is its intended answer

## Found by

CI, on an overloaded machine.

## How it showed

In `TestVerifyFindsNoProblemDuringWritesAndTruncation`, ten attempts of about 6 s each lost to a retention of 5 s. `verify` ended with the error that names `--log-retention`, and gave no wrong verdict.

## Cause

`verify` holds no pin, so truncation voids an attempt until its replay has ended. The listings of the recovery window and the stop reports were read within that time, although the replay needs neither.

## Fix

They now follow the replay. This shortens the race and does not remove it. The gain was not measured.

## Cost

None.

## Test

The same test, unchanged. No test fails reliably without the change.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- `verify` still names a stop report, missing and damaged entries of the window and a missing chunk, with the output and exit status of the build before. 27 runs beside writes and truncation named no problem.
