# 4.12 One transaction stored 12 times a prefix quota

Status: fixed from feature version 4

## Found by

An independent tester (a model) of the state machine. The project had recorded the log line.

## How it showed

128 puts of 10 KiB passed a quota of 100 KiB. The log line of a full prefix had the cluster's figures.

## Cause

Each put was checked against the usage before the transaction. All conditions shared one set of log fields.

## Fix

From feature version 4, the earlier puts of the transaction count. The line has the prefix's figures at every version.

## Cost

A transaction that is larger than the quota always fails.

## Test

`TestOnlyTheLastPutOfATxnMayExceedAPrefixQuota` in `internal/state`, and `TestLogLineOfAPrefixQuotaHasItsFigures` in `tests/resources`.
