# 1.37 A failed `stat` in the data directory ended a member

Status: fixed

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

In 1 of 10 trials with injected `ENOMEM`, the member exited with `create data directory: mkdir b: file exists`.

## Cause

`os.MkdirAll` returns `EEXIST` if it cannot `stat` an existing directory, so the member did not see the shortage.

The search for the same mistake found a worse one. A failed `stat` of `replaced/` counted as its presence. A restore then deleted `state/` instead of keeping it, and a start could delete `unconfirmed/` or `diverged/`.

## Fix

The member and its database ignore `EEXIST` when they create their directories. Those deletions now need a successful `stat`.

## Cost

None.

## Test

`TestFailedStatDoesNotRefuseExistingDirectory` and `TestFailedStatDeletesNoDatabase` in `internal/replica/recovery`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- No member exited in 10 trials with injected ENOMEM, of which 2 failed `stat`.
