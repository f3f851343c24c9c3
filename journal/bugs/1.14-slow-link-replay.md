# 1.14 A replay floods a slow link with its own GETs

Status: fixed

## Found by

An independent tester (a model) of the log.

## How it showed

A replay of 50 MiB, which the link carries in 21 s, took 220 s.

## Cause

All entries were fetched at once and hedged after 100 ms, so they delayed each other until they timed out. Read probes also downloaded the first and the last entry again and again.

## Fix

A replay starts with 16 downloads. That window grows with each one that takes less than 2 s, and shrinks otherwise. A download is hedged only if it blocks the log or was overtaken.
The window alone was not enough: probes now wait for the survey, which also marks the last entries as occupied. The replay takes 36 s, and downloads 84 MiB.

## Cost

On a fast link, the window needs four round trips to reach its full size.

## Test

`TestReplayDoesNotFloodSlowLink` in `internal/log`.
