# 1.30 Writes and default reads fail on a store slower than about 2 s

Status: partly fixed; no fix is possible for writes above 3 s

## Found by

An independent tester (a model) of the fix of [1.4](1.4-stale-survey.md), which causes this regression.

## How it showed

With 3.1-3.3 s for every store request, three members answered 0 of 51 default reads. Release 0.2 answered 54 of 78.
A starting member does not begin to serve on such a store.

Calls that three members answered / failed in the 60 s after a slowdown, with one reader and one writer each, on a loaded machine. Each pair is one run:

| Store latency | 0.2 | 0.3 |
|---|---|---|
| 1.4-1.6 s | 217 / 0 | 216 / 0 |
| 1.9-2.1 s | 167 / 0 | 159 / 0 |
| 2.4-2.6 s | 140 / 0 | 45 / 36, 30 / 42 |
| 1.5-3.5 s | 146 / 0 | 18 / 46, 46 / 33 |
| 2.7-2.9 s | Not run | 6 / 48 |
| 3.1-3.3 s | 138 / 20 (in 100 s) | 0 / 54 |

## Cause

The tail check expires 3 s after the request that last saw the tail was sent. Polls are at least 250 ms apart, so above 2.75 s no response renews it in time.
Above 2 s, a second without a poll that finds a vacant position suffices.
The member then claims nothing and releases no default read until it accepts a survey, which takes several round trips.
Each request of a survey, and each read of a marker, also began with several attempts whose timeout was below the latency. Under throttling, three failed polls expired the check.

## Fix

- A member that sees the tail with over 1.5 s of delay (0.5 s once the check has expired) also lists it four times a second. A listing must start with the member's last entry, so an empty one proves nothing.
  One without a gap releases the reads that preceded it, if it takes under 6 s. It verifies the tail only if it is at most 3 s old.
  It replaces a survey only while answered polls were sent at most 3 s apart, so a pause or an outage still needs the records and checkpoints.
- The first timeout of a retried request is at least three times the store's latency.
- A member whose polls are throttled sends ten a second until one is answered or the check expires.
- On a slow store, a poll in flight counts as the GET before an unlinked member's claim ([1.9](1.9-two-winners.md)). A failed one is repeated after 100 ms.

Writes above 3 s cannot be restored. Take a member whose newest answered request was sent 3.2 s ago. In one run the log is idle. In another, the store evaluated
that request at once, and an entry was then committed, and deleted 3 s later. The member has the same responses in both, and its claim would fill the deleted position.
A later listing could withhold the acknowledgement but not undo the PUT, and with pipelined claims no later entry need name the original's checksum.
Two earlier attempts served there, and each reopened 1.4: a limit that doubled at each rejected survey, and dating a 404 by its arrival.

Three member processes, as above, one run each. Answered / failed:

| Store latency | Puts | Reads | 0.2 |
|---|---|---|---|
| 2.4-2.6 s | 69 / 0 | 69 / 0 | 75 / 0, 74 / 0 |
| 1.5-3.5 s | 83 / 0 | 88 / 0 | Not run again |
| 2.7-2.9 s | 36 / 0 | 38 / 0 | 67 / 0, 66 / 0 |
| 3.1-3.3 s | 3 / 21 | 54 / 0 | Not run again |

Percent of writes / reads within 7 s, for three simulated members and four seeds, without the change of the first timeout:

| Store, calls of each kind a second and member | 0.2 | Before | After |
|---|---|---|---|
| 80% throttled, 0.4 | 100 / 100 | 96 / 98 | 100 / 100 |
| No links, 75% throttled, 0.4 | 44 / 61 | 26 / 56 | 57 / 84 |
| No links, 0.9 s with stalls, 0.4 | 93 / 96 | 73 / 90 | 91 / 96 |
| No links, 0.9 s with stalls, 10 | 99 / 100 | 84 / 99 | 90 / 99 |
| No links, 2.5 s, 0.4 | 46 / 55 | 34 / 46 | 36 / 67 |
| No links, 2.5 s, 10 | 98 / 100 | 7 / 14 | 98 / 100 |
| No links, 2.8 s, 10 | 97 / 99 | 2 / 6 | 13 / 30 |

So members without links remain below 0.2 in three rows. Their holes give most listings a gap. Keeping their schedule while the check is expired did not help at 2.8 s.
No member starts above 3 s, because the read of `cluster.json` has that timeout, as in 0.2.

## Cost

Four LISTs a second for each member while the store is slow. There, a member record is not read again at each expiry of the check.
So if the polls miss entries that are deleted within about 9 s of their commit, together with all later ones, a record that names them stops the member later than before, or not at all.

## Test

In `internal/log`: `TestCallsSucceedOnSlowStore`, `TestThrottlingSeldomExpiresTailCheck`, and the reads of `TestStoreSlowerThanTailTimeoutStillServes`, whose writes are expected to fail.
`TestSlowStoreHidesNoDeletedEntry`, `TestPauseOnSlowStoreRequiresSurvey`, `TestEmptyListingReleasesNoRead` and `model/tail.pml` guard safety.
`TestFirstAttemptOutlastsKnownLatency` is in `internal/objectstore/retry`.

## Independent check

An independent tester (a model) of the fix of 1.4 ran members without peer links on a store at 0.8-1.0 s, with a stall of 2 s every 10 s.
52% of the default reads failed, against 0.4% in 0.2. With peer links, no call failed.
