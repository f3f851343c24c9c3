# 30.2 A replay waits for a GET on a slow connection

Status: fixed before a release. A regression of the fix of 22.4 (440a7e73), found by an independent model's check.

## How it showed

Some GET bodies arrived at 3-6 KB/s, although a new connection was fast. A restarted member was not ready after 100 s, against 2 s before that commit.

## Causes and fixes

| Cause | Fix |
|---|---|
| Hedging ended once two GETs were receiving, and their timeout extends to 240 s. | Hedges continue with the usual backoff. Each cancels the receiving downloads except the one with the most bytes, so a slow link carries one hedge at a time and the entry still arrives. |
| Without `Content-Length`, the remaining time was negative. | Such a body counts as half received, so its rate alone decides. The mean entry size is 0 when a replay starts. |
| The expected rate was the last download's, so one slow download prevented the hedge of the next. | The peak rate applies while all downloads together get less than a quarter of it. |
| From 8 KB/s on, the tail scan's read of the last entry extended its timeout to 32 s. | The scan ends the read at a timeout if the member has committed that position, as it does for an unreadable entry. |

The first version failed the test of 22.4 with 75.9 MiB, over its limit of 75. A young hedge looked like a slow blocking download, and had 15 other downloads cancelled.
A hedge that is behind or outlasts another download no longer counts for that. The test's link carries 71 MiB on each of 12 seeds, against 70-71 before.

## Measurements

A wiped member behind a gateway that slows a share of the responses, on a loaded machine. Three runs each, before the correction for young hedges.

| Log | Slow responses | Ready after |
|---|---|---|
| 100 entries of 200 KB | 20% at 3 KB/s | 1.2-2.5 s |
| 40 entries of 500 KB, no `Content-Length` | 10% at 6 KB/s | 0.8-2.4 s |
| 40 entries of 500 KB | 30% at 12 KB/s | 1.0-2.4 s; without the scan's fix, over 25 s in four of six runs |

An earlier run of the first row took 6.5 s, which was not traced.

## What remains

Other callers of `ReadEntry` did not hedge either, which is [32.1](32.1-tools-wait-for-slow-get.md).

## Test

`TestReplayReplacesSlowConnections` (103-308 s of simulated time without the fix, about 1 s with it), `TestFinishedSlowDownloadDoesNotPreventHedge` and `TestScanDoesNotWaitForSlowReadOfCommittedEntry` in `internal/log`.
