# 6.52 Resuming watches use up the memory for responses

**Fixed**, but watches can still resume slowly ([6.53](6.53-watches-resume-slowly-after-restart-of-all.md)). After seven members with 20 GB were wiped at 1x, the median client needed 166 s to resume its watches. Range reads had a median of 720 ms, also after the download. No event was lost.

## Cause

A member that starts has no window of recent events, so each of its 36,000 resuming watches reads history. Two such reads run at once, and each stream reserved 4 MiB *before* it waited for one of those slots.
Its 571 streams asked for twice the 1.2 GB that a member of 8 GiB has for responses. A goroutine profile showed 1,918 calls in `Account.Reserve`, 1,479 of them range reads, and each release woke them all.
The history reads themselves took only 1.3 s of processor time in 10 s.

*Inferred:* a restart of all members without a wipe had the same fault, because the path does not depend on a partial state.

## Fix

`Hub.reserveRead` holds neither memory nor a slot while it waits for the other. `TestHistoryReadHoldsNeitherSlotNorMemoryWhileItWaits` covers both directions.

One wiped member with 1.5 GB, 571 clients and 35,700 watches (`testbed wipe`). Both runs shared a machine with a load average above 150:

| | Median time to resume, the outage included | Range reads that timed out |
|---|---|---|
| Before | 73 s; 396 streams were still behind at the end | 5,361 |
| After | 25 s | 813 |

With seven members and 20 GB, the median of range reads fell from 720 to 94 ms, in one run each.

| Rejected | Reason |
|---|---|
| The slot first, and then the memory | A client that does not read would keep a slot |
| Charging the memory without a check once the slot is held | All streams of such a client would pass the check before the first of them had read |
| Limiting these waits to `StreamedReads` | Range reads would find memory, but each release would still wake every stream |
