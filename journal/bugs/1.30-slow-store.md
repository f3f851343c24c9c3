# 1.30 Writes and default reads fail on a store slower than about 2 s

Status: partly fixed; the rest is a limit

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

- A member polls four times a second from a delay of 0.5 s on.
- The first timeout of a retried request is at least three times the store's latency, while that stays high.
  Without that condition, one lost request after a stall stopped a member for 11 s, as an independent tester (a model) of the fix found.
- A member whose polls are throttled sends ten a second until one is answered or the check expires.
- A failed GET before an unlinked member's claim is repeated after 100 ms. Letting a poll in flight replace that GET widened [1.9](1.9-two-winners.md), and was undone (`TestPollInFlightDoesNotReplaceReadBeforeClaim`).

Writes above 3 s cannot be restored. Take a member whose newest answered request was sent 3.2 s ago. In one run the log is idle. In another, the store evaluated
that request at once, and an entry was then committed, and deleted 3 s later. The member has the same responses in both, and its claim would fill the deleted position.
A later listing could withhold the acknowledgement but not undo the PUT, and with pipelined claims no later entry need name the original's checksum.
Two earlier attempts served there, and each reopened 1.4: a limit that doubled at each rejected survey, and dating a 404 by its arrival.

Member processes, as above, now answer / fail 81 / 6 and 74 / 4 calls at 2.4-2.6 s, and 57 / 24 at 1.5-3.5 s.

Percent of writes / reads within 7 s, for three simulated members and four seeds:

| Store, calls of each kind a second and member | 0.2 | Before | Now | With tail listings |
|---|---|---|---|---|
| 2.5 s, 0.4 | 100 / 99 | 87 / 89 | 100 / 100 | 100 / 100 |
| 1.5-3.5 s, 0.4 | 98 / 98 | 74 / 66 | 99 / 99 | 100 / 100 |
| 2.8 s, 0.4 | 96 / 94 | 7 / 8 | 14 / 14 | 99 / 100 |
| 3.2 s, 0.4 | 65 / 64 | 1 / 2 | 1 / 1 | 1 / 100 |
| 80% throttled, 0.4 | 100 / 100 | 96 / 98 | 100 / 100 | 100 / 100 |
| No links, 75% throttled, 0.4 | 44 / 61 | 26 / 56 | 57 / 83 | 57 / 84 |
| No links, 0.9 s with stalls, 0.4 | 93 / 96 | 73 / 90 | 75 / 86 | 91 / 96 |
| No links, 2 s, 10 | 99 / 100 | 44 / 54 | 52 / 65 | 99 / 100 |

Tail listings were a third attempt, which was undone. A member on a slow store listed the tail four times a second. Each listing renewed the tail check,
and one without a gap released earlier reads and replaced a survey. An independent tester (a model) of the fix got stale reads and a reused revision on real processes:

- The check no longer expired during a slow GET, so a 404 for an entry that was deleted after 4.5 s counted.
- Listings renewed it while every GET failed, so a member record that named the deleted entries was ignored.
- A listing of 5.5 s released reads without a new read of the records.

The first two have simple repairs. The third needs the records for each slow read, which is a whole survey.
A fourth attempt built that: on a slow store, waiting reads started up to four surveys a second, and each survey without a gap released them. Failed calls in `TestCallsSucceedOnSlowStore` fell from 83% to 47% at 2.8 s,
from 91% to 50% at 3.2 s, and from 53% to 31% without links at 2 s. It was undone: it does nothing for writes, multiplies the listings on a store that is already slow, and takes a listing without a 404 for the tail, which [1.3](1.3-empty-listing-hides-pins.md) forbids. No wrong read was shown.
No member starts above 3 s, because the read of `cluster.json` has that timeout, as in 0.2.

### Polls that follow the margin

A member now sends eight polls in what their delay leaves of the 3 s, at most 40 a second, unless its own links cause the delay. The timeout and the evidence are unchanged, so no window grows.
Failed calls of three simulated members, over four seeds:

| Store | Before | Now | GET/s of the cluster |
|---|---|---|---|
| 1.5-3.5 s | 5% | 0 | 26, then 35 |
| 2.7-2.9 s | 80% | 3% | 42, then 108 |
| 2.85-2.95 s | 91% | 4% | 80, then 132 |
| 3.1-3.3 s | 90% | 90% | 83 |
| No links, 1.9-2.1 s, 10 calls of each kind a second | 55% | 61% | 271, then 258 |

A sudden slowdown still expires the check once, and the scan takes about 7 s. The table is from a copy of `TestCallsSucceedOnSlowStore`. Its case `near the limit` passed the limit of 2% once, by chance. With the check of [1.52](1.52-stale-read-in-deleted-prefix.md) in the scan, 5-7% of its calls fail.

A fifth prototype served at up to 5 s. While every known peer reported its position, it extended the check to 10 s. It was not taken: for the entries of an unknown member,
or of a second process under a known name, it widens the window of 1.4 from 3 s to 10 s. It did nothing for a single member or without links, as in two of the three cases that remain.

## Cost

More polls on a slow or throttling store. If a slow store then drops all requests, a first attempt waits up to 12 s.

## Test

In `internal/log`: `TestCallsSucceedOnSlowStore` and `TestThrottlingSeldomExpiresTailCheck`. Two cases of the first, and `TestStoreSlowerThanTailTimeoutStillServes`, are expected to fail.
`TestSlowMemberThatFetchesNoEntryStopsAtItsDeletion` fails with tail listings.
`TestFirstAttemptOutlastsKnownLatency` and `TestRequestLostAfterStallKeepsItsTimeout` are in `internal/objectstore/retry`.

## Independent check

An independent tester (a model) of the fix of 1.4 ran members without peer links on a store at 0.8-1.0 s, with a stall of 2 s every 10 s.
52% of the default reads failed, against 0.4% in 0.2. With peer links, no call failed.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With three linked members, 15 of 58 calls still failed at 2.4-2.6 s (42 of 48 before, 12 of 87 in 0.2), and 15 of 70 at 1.5-3.5 s on MinIO (none in 0.2). Without links at 0.9 s with stalls, 14 of 50 puts failed (2 of 66 in 0.2); one run each, on a loaded machine.
- On versitygw, a lost request after a stall cost 2.0 s in 3 of 3 stalls. Availability on a slow store was not measured again.
