# 22.4 On a slow link, a replay downloads large entries repeatedly

## Found by

An independent check by a model of the fix of [14.3](14.3-slow-link-stalls-restore.md).

## How it showed

With 80 MiB of entries of 1-2 MiB and a link of 2 MiB/s, a wiped member did not serve after 150 s and 298 MiB, in three runs. A plain download takes 40 s.

## Cause

A trace shows three sources of surplus downloads:

- Small entries grow the replay window, and the large ones after them are then all late together. That looks like an outage, so the first missing entry gets another GET every second, and none is cancelled.
- Timeouts halve the window, but each fast GET of the first bytes of an entry adds one again.
- The scans and audits of the tail read whole entries again, with a timeout of 2 s.

## Fix

**Open.** Two attempts:

| Change | Result |
|---|---|
| The window ignores GETs of the first bytes, and may shrink to one entry | Not serving after 150 s. It also failed `TestAllRequestsCompleteUnderFaults`, in which a member without peer links fell behind |
| With that, a replay probes the store before a further hedge | Serving after 105 and 107 s, with 207-211 MiB |

## Test

`TestReplayOfLargeEntriesEndsOnSlowLink` in `internal/replica/recovery` is expected to fail its bound on the bytes: 136 MiB for a log of 60 MiB.
