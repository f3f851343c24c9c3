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

## Followers that stayed in the mesh

CI found this: the test failed after the fix of [10.41](10.41-replays-share-a-link.md), with a write of 8 s. That fix was not the cause. No replay was suspended in the run, and two other seeds failed in the same way before it.

**Cause.** Distant members join the core while their link is slow, and leave it afterwards. They then still asked for the batches of claims that they had heard of, and the core took each `batchRequest` for a message of a core member.
So it kept them in its mesh and sent them further proposals and claims, which caused further requests. For 14 s, three followers each got a copy of the proposals over the region's link, and the root's updates were up to 8 s late.

**Fix.** A `batchRequest` or `batchResponse` no longer shows that its sender is in a core. The receiver decides, so that also holds for a follower of 0.4. **Test.** `TestRepairMessageKeepsNoFollowerInMesh`.

| Simulated slow link, 24 seeds | Failed seeds | End of the last write of 1 s or more, after the fault |
|---|---|---|
| 841b6a2f | 0 | 11-19 s, mean 14.7 |
| With the fix of 10.41, and the other changes since | 3 | 12-22 s, mean 15.4 |
| With this fix | 0 | 10-14 s, mean 11.6 |

## Limits

- A member that is over 256 entries or 16 MiB behind its parent downloads by itself, as after a restart ([10.41](10.41-replays-share-a-link.md)).
- A follower that falls behind while its regional parent has a slow link of its own stays with that parent. It cannot tell that link from the region's.
