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

A member could not tell a GET that is receiving bytes from a lost one. The back ends now report the progress of a body through the context.

- A replay hedges a receiving GET only if its entry blocks the prefix: when its bytes stop, or if its remainder takes twice as long as the last entry did. [30.2](30.2-replay-waits-for-slow-connection.md) repeats that hedge.
- The timeout of a GET of an entry starts again while 16 KiB arrive in each period, up to 16 times.
- If the blocking entry needs over 15 s more, the window falls to two, and the downloads above it that are less than half done are cancelled. GETs of the first bytes do not grow it while the link is full.
- The log's scans and audits wait while a replay fills the link. They cannot read only the first bytes: an entry's predecessor and checksum are at its end.

Real processes, a store at 20-80 ms, entries of 1-2 MiB and a link limited by `tc tbf` with a queue of 50 ms, one run each. The plain download is computed from the rate and the headers.

| Log and link | Plain | Before | After |
|---|---|---|---|
| 100 small entries, then 80 MiB, at 2 MB/s | 43-44 s | 143.5 s, 271 MiB | 54.7 s, 101 MiB |
| 78 MiB at 2 MB/s | 43 s | Not run | 53.3 s, 98 MiB |
| 400 small entries, then 300 MiB, at 20 MB/s | 16 s | 46.0 s, 400 MiB | 19.2 s, 320 MiB |

Most of the surplus is the audit of an applied entry every 5 s, which stays.
Without a limit on the link, 350 entries with about 220 MiB took 1.5-2.0 s from the start to serving before, and 1.6-1.8 s after (three alternating runs).

| Attempt | Result |
|---|---|
| The window ignores GETs of the first bytes, and may shrink to one entry | Not serving after 150 s. It also failed `TestAllRequestsCompleteUnderFaults`, in which a member without peer links fell behind |
| With that, a replay probes the store before a further hedge | Serving after 105 and 107 s, with 207-211 MiB |
| Progress, without the cancellation | 51-53 s at 2 MB/s. At a simulated 250 KB/s, 30 downloads of 2 MiB all reached the last timeout together |
| No scan while the tail is beyond the fetch limit, and no audit below the last scan's position | An audit still ran whenever the first scan was slow. The measured state of the link replaced both |

## Test

`TestReplayOfLargeEntriesEndsOnSlowLink` in `internal/replica/recovery`: 71 MiB for a log of 60 MiB, against 136 before. `largereplay_test.go` in `internal/log`.
