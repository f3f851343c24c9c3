# 6.15 Interrupted tools leave files or objects, and an alert ignores timeouts

Status: fixed

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

Ctrl-C on `history | READER` left a database, and on `check-store` left objects. `TailraceRequestsFail` stayed silent while every read ended at its client's deadline.

## Cause

SIGPIPE ended the process before its clean-up, and the self-test deleted with the cancelled context. A call that ended after its deadline counted as a success.

## Fix

Commands with `--work-dir` ignore SIGPIPE, and the self-test deletes with a new context. A late call counts as `DeadlineExceeded`, which the alert includes, except for Lock and Campaign. `Canceled` stays out, because hedges cause it.

## Cost

One comparison of times for each unary call. Not measured.

## Test

`TestClosedOutputPipeLeavesNoTemporaryFiles`, `TestInterruptedSelfTestDeletesItsObjects`, `TestFailureAlertCountsCallsThatEndAtTheClientDeadline`.
