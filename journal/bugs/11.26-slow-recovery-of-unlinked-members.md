# 11.26 Members without peer links recover slowly from an overload

Status: reduced, and still open, with 11.51, 11.65 and 11.73. The simulation found it.

With the limit for unlinked groups lowered from 20 s to 5 s, 2 of 200 fresh capped seeds failed: 2052200017 and 2052200135. So the limit stays at 20 s.
Of the three known seeds, 2052006056 and 2052006120 met 5 s, which may be due to other draws. Seed 2052000097 still misses 20 s, and so does the fresh seed 2052300055, also without the changes to flow control.
None of the four failing seeds has peer links, and all have a store with a median of 70 ms.

**Seed 2052000097.** No link is full. After the outage, two of four members follow the log 20-30 positions behind its end, and claim almost nothing for over 20 s.
They repeat their surveys, whose listings take pages of eight keys while the log grows by 80 positions a second. Presumably each survey is too old when it ends, because their polls seldom reach a vacant position meanwhile.
That makes it a case of 1.27, and not of flow control. No fix was tried.

**Seed 2052200017.** One of two members was still 130 positions behind 5 s after the outage, on a link of 10 Mbit/s. It was not traced further.

The distant region's 11-22 s were not measured again.

## A follower received the entries that it had missed several times (fixed)

Seed 2000000016 had a write p90 of 1.1 s, instead of 89 ms, 5 s after a burst. The parent had dropped batches at its full link, so the follower downloaded entries of 400 KB at 10 Mbit/s.

| Cause | Fix |
|---|---|
| Only a replay's downloads were exempt from hedges while their bytes arrived. A position that the group had raced for got a further GET after each backoff. | Both follow the same rule, and both measure the link's rate. |
| Three downloads that share a link leave all requests unanswered for 300 ms. The follower took that for a failing store, and asked its parent for the same entries. | It does not ask for that reason while the next entry arrives. |

In `TestFollowerReceivesMissedEntriesAboutOnce`, the link carried 1.5-1.8 copies before, and 1.2-1.4 after.
The four planted bugs `flow-*` had been reported on that seed, which proved nothing. `mutate` now counts a seed only if it passes without the bug.

## A lagging member without peer links slowed itself (fixed)

| Cause | Fix | Test |
|---|---|---|
| A failed GET above the next position waited like a hedge, for four times the queue margin, or 8 s. After the limit on GETs had refused a replay's requests, it repeated them one at a time: 15 positions a second, in a log that grew by 75. | Only a GET that is in flight delays the next in that way. | `TestFailedDownloadDoesNotWaitForQueues` |
| A batch that had lost four races counted as a queue on the member's link, which grew with time. That slowed the member's claims, so it lost further races on an idle link. | It does not count while the member may not claim, or for 1 s after a fast upload. | `TestLostRacesShowUploadDelayOnlyIfLinkMayBeTheCause` |
| Answered polls of a position counted toward the backoff of its download, so one failed GET cost up to 1 s. | They no longer count. | `TestPollsDoNotLengthenBackoffOfDownload` |

The third cause made `TestAllRequestsCompleteUnderFaults/all_cut_off` fail on 2 of 40 seeds; now 2 of 300 fail. In one of those a member's first survey lasted 10 s among lost requests, and the other was not traced.

The experiment for the first two ran 300 capped seeds from 2070000000, without the phase of faults, and with missing or faulty peer links in each. 23 missed 5 s before them, 19 with the first and a part of the second, and 16 with both.
Small changes shift which seeds fail, so those counts are weak evidence, and each cause rests on a trace. **The limit therefore stays at 20 s.** What remains:

- A member that was 300-600 positions behind needs 5-10 s to survey and replay them. The simulated store's pages of 8 keys and segments of 64 positions limit both to about 110-200 positions a second.
- Several seeds miss the limit by 100-300 ms, probably because downloads stay limited for `flow.MemoryPeriod`, which adds a round trip.
- A lagging follower waits for the queue margin again in each segment, because it marks positions as occupied only under a pin. Marking them at once left 19 failed seeds of 19, and was not kept.

## It also shows with peer links

With the real admission gate ([11.75](11.75-copy-of-admission.md)), `TestLatencyRecoversAfterBurstIntoDeepBuffers` took 7 s on its seed. It has 21 linked members, and link buffers of 400 ms. On that seed two followers stay 150-190 positions behind on idle links, while their writes fail.

| Gate | Recovery on seeds 0-9, in seconds |
|---|---|
| The tests' copy | 3, 3, 6, 5, 3, 3, 3, 3, 3, 3 |
| The real one | 4, 7, 4, 5, 7, 3, 4, 3, 4, 4 |
| The real one, without the second batch for small writes while the links are congested (not kept) | 3, 7, 3, 5, 6, 3, 3, 3, 3, 4 |

So the test had passed by its seed. The second batch costs about half a second, and does not cause the misses. The followers' lag resembles the last item above, but was not traced.

## Test

Two tests in `internal/log` have the expected failure, each with an upper bound:

- `TestLatencyRecoversAfterOverloadWithoutPeerLinks` takes 8 s after a stall of the store. It holds a burst and a drop of the bandwidth to 5 s.
- `TestLatencyRecoversAfterBurstIntoDeepBuffers` takes 7 s on seed 1. It holds seeds 0 and 2 to 5 s.

The simulation holds linked clusters and single members to 5 s. It allows the others 20 s, and counts those that miss 5 s as `slow recovery without peer links`.
Its fixed seeds do not require 5 s of them: any change to a replica shifts the draws, after which one in 20 would fail for this bug.
