# 6.33 Tools waited without end in an outage of the store

Status: fixed

Since 0.4, [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. The tests below that did so are deleted.

## Found by

A review (by a model) of the operator's tools.

## How it showed

By reading: a tool that had read `cluster.json` retried until Ctrl-C. Below feature version 4, `rotate-keys` waited for as long as the log stood still.

## Cause

The tools share the members' retries, which must outlast any outage. The rotation's wait counted only log time.

## Fix

`status`, `verify`, `log`, `history`, `revert`, `restore` and `import` end as after Ctrl-C once one request has failed for 10 minutes, and name it. The rotation's wait fails after 310 s.

`settings` and `rotate-keys` still send no request ID. By reading, they need none:

- Neither repeats a call whose outcome is unknown.
- A change of settings is a compare-and-swap on all of them, so a late one cannot overwrite other values. It can still apply after its timeout, as a write with an ID can, if the settings then equal those that it read.
- A second rotation only draws new keys again. A rotation has two steps, so its error now says that a key may be replaced already.

## Cost

An import or a restore no longer survives an outage of over 10 minutes, and must be run again.

## Test

`TestToolEndsOnlyInLongOutage` in `cmd/tailrace`, and `TestWaitForVoidWritesEndsInOutage` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- In 54 runs of eight commands with a failing or silent store, none waited without end, and 26 ended at 600 s. Each command outlasted an outage of 540 s, and `rotate-keys` failed after 315 s and then succeeded.
