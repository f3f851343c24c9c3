# A wrong date of the store

From feature version 5, [the age clock](age-clock.md) replaces the recovery below.

## Problem

Log time was the running maximum of the entries' timestamps, which members take from the store's `Date` header. A jump of
8 hours for 3 s moved it ahead for good. The floor of request IDs followed, so every write with a UUIDv7 was refused.
Checkpoints had a start in the future and never came due by age, and the collector waited for a `LastModified` in the future.
A backup carried the floor into the restored cluster.

## Prevention

| Option | Result |
|---|---|
| Cap each advance of log time | Breaks the first write after an idle week: its ID is "in the future". |
| Cap the estimate at the host's clock | A fleet whose hosts are all slow would refuse correct clients for good. |
| A longer median | Only moves the limit: the samples of a busy member span 100 ms. |
| **Hold a step until the host's clock confirms it, or it has lasted 5 minutes** | Chosen. Idle time is no step, because the estimate runs on the monotonic clock. A suspend is confirmed by the wall clock. |

A starting member has no earlier estimate. If the store's date is ahead of its host's, it samples for up to 15 s before it
goes on. Starting from the host's clock instead would have given `status` wrong answers on a laptop with a slow clock.

## Recovery

| Option | Result |
|---|---|
| Lower log time | Revives batches that were forgotten while it was ahead, and lowers the term, which Patroni takes for a stale member. |
| Pace the eviction of IDs, so that a jump evicts nothing | On a cluster with one write an hour the responses would never go. |
| **Keep log time, and log its offset from the date** | Chosen. Batches, history marks and the term see a clock that never moves back. Only request IDs and checkpoint ages use the date. |

The floor of request IDs does move back. The state keeps up to 32 spans that cover every evicted ID, and refuses those. The
first version kept one span for each eviction: two jumps in a row then covered all the time between them, because IDs that
are not UUIDv7 had been stored at the first wrong date. Spans now follow the buckets, and merge only across a minute.

Evictions before feature version 3 were not tracked. An accepted ID is at most 10 minutes ahead, so such a cluster
refuses UUIDv7 IDs until 10 minutes after a member first saw the lead. A restore of its backup does the same.
Not covered there: clients whose clocks jumped with the store's for more than 10 minutes, and who retry one of those IDs
when the real date reaches it.

## What went wrong

The log first computed a batch's expiry from its own maximum of timestamps plus the offset. The simulation's new fault (4 of
150 seeds) found the hole: a wrong date that commits *after* a correction is offset too, every later batch expired, and so
did the next correction. The log now asks the state for log time.

One member whose endpoint returns a wrong date for good makes the others correct again and again. They log it each time.
