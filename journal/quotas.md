# Prefix quotas, churn and user rates

## Problem

In 0.1.2 a client that overwrote 16 keys of 1 MB filled the quota with history within `--history-retention`. Every put and lease grant then
failed, while `status` showed healthy members and the log said nothing. `TestChurnIsNotLimitedBelowFeatureVersion3` keeps that behavior for old versions.

## Churn

| Option | Why not, or why |
|---|---|
| Compact early under pressure | It breaks the promise of `--history-retention` for the innocent watchers, and does nothing with `--auto-compaction=false`. |
| Ration the free space in admission, by client | Admission knows hosts and connections, but a loop of `etcdctl put` has a new connection each time, and each member sees only its part. |
| Refuse large values near the limit | Small values fill the quota too. |
| **Dynamic thresholds in apply** | Chosen. A source may hold a multiple of the *free* space, as a port of a shared-memory switch does, so there is no mode and no setting. One source stops at 90%, n sources leave 1/(1+4n) of the second half, and a source with little history writes until the quota is really full. |

The log has no host, so a source is a user, a size class and a key group. A client that invents directories spreads over all narrow sources,
so there is a second, wide source without the key, with a higher factor. The sketch counts bytes put and scales them to the present history,
which needs no hook in compaction and also catches creations that are deleted again. It is off below half of the quota, so the usual put pays two comparisons.
The error is etcd's exact text, because clients react to that by compacting.

Not tried: exact history by source, which needs a source in every row. Not solved: without users, a client that churns with the same sizes in the same directories as its victims.

## Prefix quotas

- The tables are fields of `Settings`, as a canonical string, so `==`, the compare-and-swap, `cluster.json` and backups needed no change. A command of their own would have needed all four.
- Live bytes follow `mvcc.Batch.ObserveSizes`. Existing keys are measured behind a cursor, a bounded part in each entry: changes below the cursor count, and the scan finds the others.
  The scan pauses while a deferred deletion overlaps it, because those keys are hidden but are subtracted later.
- History is a list of up to 64 spans. A record for each revision would be exact, but needs a collector of its own. The error is at most 1/32 of the quota, and zero after a compaction at the current revision.
- History from before the quota is not counted. That would need a scan of the event log, and it is gone after one compaction.

## User rates

A fixed 1/n for each member starves a client with one endpoint, and the whole rate for each member gives a round-robin client n times the rate.
Subtracting the peers' spent tokens from one bucket was rejected on paper: the buckets drift apart at their cap, and the lowest starves.
Members exchange demands instead, and each takes its max-min share. `TestUserRateCoversAllMembers` holds three patterns within 15% over 30 s, bursts included.
