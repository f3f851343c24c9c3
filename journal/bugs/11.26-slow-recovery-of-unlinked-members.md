# 11.26 Members without peer links recover slowly from an overload

Status: open, with 11.51, 11.65 and 11.73. The simulation found it.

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
