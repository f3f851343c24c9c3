# 8.14 The lint step failed on files of a deleted checkout

Status: fixed

## Found by

A run of `.ci/run` on `a0b8435`, which had passed on the same machine minutes before.

## How it showed

Only the step `lint` failed, and its log was not in the part of the output that was kept. So the cause below is reproduced, but not proved for that run.

## Cause

The machine's Go settings had `-trimpath`. The build cache is then shared between checkouts, and cgo's output for `internal/member` names the source file in the checkout that built it first.
Once that checkout is deleted, golangci-lint ends with `unable to open file`. The run that passed had overridden `GOFLAGS`.

## Fix

The step sets `-trimpath=false`. `.ci/run` also repeats the last lines of each failed step before its summary.

## Cost

None without that setting.

## Test

With `-trimpath`, the step ran in one clone, which was then deleted. In a second clone, the old script failed and the new one passed. The step also passes with empty module, build and lint caches.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. No check became weaker.
