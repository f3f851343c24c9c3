# 10.40 A distant region never catches up

Status: fixed. An independent check (a model) found it.

Four home members and six distant ones shared a link of 40 Mbit/s, a third used. After a cut or a store stall of 5 s, all distant calls failed for 75-100 s or more, 30 of 100 renewed leases expired,
and up to 49% of the home writes were refused.

## Causes and fix

| Cause | Change |
|---|---|
| A follower that is 64 positions behind reports itself as degraded. Its followers, which are as far behind, each moved to the core and got their own copy of the updates. | A distant follower that is behind counts a degraded parent in its region as healthy. That lasts until 5 s after its lag and the congestion have ended. |
| Each of them also downloaded the backlog. | It leaves the downloads to that parent, and asks it for what it has missed. It downloads by itself if the parent makes no progress for 4 s, does not answer in 2 s, or no longer holds the entry. |
| Polls and probes downloaded whole entries. The read-ahead fell only with a 404, which a distant member of a busy log never gets. | They ask for a prefix during a catch-up, and the read-ahead of a distant follower falls with each response. |
| The queues toward those followers counted as the core's, and shrank all home windows to 2 KB. | Distant followers do not count in a parent's delay. |

A distant member whose apply is the bottleneck reports itself as detached, so nobody waits for its disk.

Two first versions failed. One ended the catch-up 5 s after the lag fell below 64; the writes that the region had held back then filled the link, and the tree scattered again.
The other asked every possible parent for the missing entries, so each core member sent a copy.

## Results

Member processes on a shared machine at a load average of 190, one run each. After the cut, the distant members were normal again in 13 s, and no home write failed. After the store's stall that took 9 s.
The link's spare 3.4 MB/s needs 2.4 s for the backlog of the cut, so **the target of 5 s is missed**: all members download until they know that they are distant and behind, and new entries add to the backlog.
The independent check measured 19-24 s, with up to nine distant members, a paused parent, or a restart of all six. After the cut, the distant clients' keep-alive channels still closed.

**Test.** `TestDistantRegionCatchesUpOverOneSharedLink`, in simulated time.

## Limits

- A member that is over 256 entries or 16 MiB behind its parent downloads by itself, as after a restart ([10.41](10.41-replays-share-a-link.md)).
- A follower that falls behind while its regional parent has a slow link of its own stays with that parent. It cannot tell that link from the region's.
