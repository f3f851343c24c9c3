# Check of bounded apply

An independent check of [bounded-apply.md](bounded-apply.md): a reading of `internal/state`, and requests to local clusters under
memory caps. Times without a source are from a shared 32-core machine, and show only the order of magnitude.

## Determinism

`TestStateDependsOnlyOnTheLog` drew only feature versions 1 and 2, so nothing tested the meter across restarts and batch boundaries.
`TestMeteredApplyDependsOnlyOnTheLog` now does, with limits small enough to reach, and with members that differ in the proposer,
the entries in a call of Apply, restarts, caches, event limits and the size of count-tree buckets. It compares each entry's hash and metered work.

**No divergence was found**, by reading or in 1,000 seeds before and after the changes below. The test fails for each of three planted bugs:
a cached lease check that skips its charge, a scan that skips buckets by the local tree, and a hold that the batch learns only at commit.

One dependence remains. A retry is charged the size of its chunk of responses, which includes the text of stored refusals. So a release
that changes such a text within a feature version could charge one key more or less than its predecessor. It decides something only in an
entry that is exactly at twice its limit.

`TestReleasesAgreeOnRandomRequests` runs 0.1.2 beside this build at feature version 2. Three seeds of 40 rounds (about 10,000 KV and lease
requests and 1,200 entries each) gave equal `HashKV` results and state hashes. It sends no auth requests.

## Stalls

| Input | Before | Cause | Change |
|---|---|---|---|
| Grant and revoke the ID of a revoked lease of 500,000 keys | 160 ms for each pair, which was never deferred | The scan of attachments stepped over a million rows that Pebble had yet to drop | The writer flushes once it has wasted 512K steps. 20 pairs took 0.9 s, and then 0.5 ms. |
| 40 comparisons over 2,000 keys with 249 deleted keys between each two | 16 million rows, 3.8-4.7 s in one entry | Deleted keys were free | They are metered: 74,000 rows, 25 ms |
| The same after a compaction, while a retry holds the history | Any number of rows for one key | Buckets merged at the compaction, before their rows were removed | They merge after the removal |
| Two users renew a lease beside its pending deletion | 2 million rows for 20,000 keys | The check was free because it is cached | Its work on deleted keys is metered, and such a result is cached for one entry only |
| A million request IDs with one timestamp | Every entry loads them all | The bucket exceeded the index limit, so each entry dropped it | A bucket stays for one entry per 4,096 IDs after its last use |
| One request for each of 6,000 old buckets | One entry loads ten minutes of IDs | | An entry uses at most 32 buckets that are over 30 s from the date |
| 256 small range deletions in one transaction | 256 more tombstones, whatever the backlog | The ranges were paid for twice, so the second check found no room | Paid ranges go key by key, and large ones wait at 256 tombstones |
| A deletion whose `range_end` has 1.4 MB | Every commit writes it | A tombstone kept its bounds | A long bound becomes the next live key |
| 300 `HashKV` calls | Reads of 2.2 s, and 137 errors | Each call took half of the processors | Calls take turns |
| 300 snapshots, or lists of a large lease's keys | 246 and 256 ms | They did not take turns with long reads | They do, and so does `RangeStream` |
| 100 transactions of 4,096 nested puts | 227-238 ms | Every member decoded five times as many as apply admitted | A member has at most 16,384 of their operations in the log |

The rows on request IDs and tombstones were found by reading, and reproduced only at the scale of their tests.

### Deleted keys

The rows that a scan reads differ between members, since it skips the empty buckets of a local tree.

| Option | Outcome |
|---|---|
| Split a bucket at each long run of deleted keys | Not built. A seek for each live key still costs 25 times its charge, and the first scan pays in full. |
| Cache the empty spans in the writer | Not built, for the same reasons. Each put into a span splits it, so a client can flood the cache. |
| Count every deleted key | Not built. A range with 10 million deleted keys could never be skipped. |
| **Count a run up to 64 without skipping, then charge 256 and skip** | Chosen. It counts only keys whose rows every member must still have. |

The first version counted the keys deleted after the compacted revision. Rows at that revision stay too, and so do those under a retry's hold or
a pending deletion. The floor of `--max-command-keys` rose from 81,920 to 114,688, so that 128 proven comparisons still fit beside 128 deletions.

For the rows that only Pebble has, a range deletion in Pebble does not help within one memtable, and a manual compaction can rewrite a gigabyte of level 0.
A flush is enough, because Pebble then compacts tables that are dense with tombstones.

### Long keys

A short range read beside 400 MB of versions of 1,000 long keys, with the default cache:

| Key size | 1 KiB | 4 KiB | 8 KiB | 16 KiB | 32 KiB | 256 KiB |
|---|---|---|---|---|---|---|
| Time | 12-34 µs | 13-118 µs | 69-128 µs | 42-89 µs | 12-16 ms | 42 ms |

With a 1 GiB cache all sizes took under 0.3 ms. That fits a top-level index block that is larger than one shard of the larger cache, but Pebble
does not export the number of shards, and shorter separators need another row format. So `--max-key-size` refuses new keys and user names above 8 KiB.

## Left

[bounded-apply-gaps.md](bounded-apply-gaps.md) takes up most of these.

- The first scan over rows that Pebble has yet to drop costs 0.15 µs for each, and cheap commands can repeat it until the flush ends. Rows that
  the same entry has removed, or that an open snapshot keeps, are not dropped.
- Rows that are compacted but not yet collected are not metered.
- The first load of a large bucket of request IDs is linear, and the bucket stays in memory beyond the index limit while it is used.
- Eviction ends only at the end of a bucket, which has at most one chunk for each entry of 20 minutes.
- Revocations do not wait for the limit on tombstones, so that no expiry does. There is at most one for each 5,461 keys or 1 MiB of keys.
- The scans of `LeaseLeases` and `LeaseTimeToLive` take turns, but do not stop when their client cancels.

## Measurements

A bucket written by 0.1.2, which was killed at 2 GiB, replayed in a cgroup of 4 GiB:

| Log | Peak, MiB | Replay, s |
|---|---|---|
| 5,000 compressible puts of 1 MiB | 1,592 | 5 |
| A deletion of 10,000 such values with `prev_kv` | 1,811 | 5 |
| 300 transactions of 100 `ignore_value` puts | 1,868 | 41 |

The generator now covers authentication, locks, withdrawals, watch history, `RangeStream`, lease lists, `HashKV` and snapshots. Four seeds of 100 entries on
150,000 keys touched at most 108,495 rows and 41 MB in an entry. `TestExtremeFieldsOfEveryRPCHarmNoMember` and a transaction nested 150,000 deep found nothing.

`BenchmarkApply` on a separate machine, in ns a command, four alternating runs while the host was quiet. Request IDs have not become slower.
Two earlier pairs on a busy host gave 11,731-12,528 and 9,484-11,785 with request IDs.

| | 0.1.2 | Now |
|---|---|---|
| Without request IDs | 3,174, 2,669, 2,901, 2,726 | 2,609, 3,267, 2,869, 2,816 |
| With request IDs | 5,858, 6,440, 6,525, 7,015 | 6,163, 6,485, 6,614, 6,363 |

Bulk loading is a third slower than in 0.1.2. Twice the entry limit restores the rate, but the probe then sees 451 ms, so the default stays.

`docs/request-cost.md` has the probe's figures. They are not clean: the two runs waited 273 s and 210 s for the host's processors.

- The 504 ms beside 15 `ignore_value` puts did not recur in four runs (94, 139, 133 and 109 ms). Its cause is unknown.
- Granting and revoking the ID of a large lease still misses the target. The flush bounds the stall, but does not prevent it. While the deletion is
  unfinished, its steps keep removing attachments at the start of the range, and a revocation scans them before it is deferred. Starting that scan
  at the tombstone's first key, or at a lower first key that the writer remembers, would avoid it. That is not built.
- A second run with 10 million keys on the shared machine gave 100 ms beside snapshots, 94 beside `Leader`, 174 beside 128 range deletions and
  114 beside the deletion with `prev_kv`. So those misses probably came from the host.
- `Lock` missed again there, with 778 ms, stale reads included. Both misses followed the 300 cancelled snapshots. Without those it gave 91 ms, and its
  profile showed only one scan of the prefix. So the cause may be what those snapshots leave behind. That was not confirmed.
