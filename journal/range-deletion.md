# Range deletion

A DeleteRange of a million keys occupied the apply goroutine of every member for 2 s and allocated 940 MB
([capacity.md](capacity.md)). All writes and default reads waited. The deletion has to stay one revision.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Let commands outside the range overtake the deletion | Their revisions, the state hash and the quota follow from its result, and a checkpoint needs a prefix of the log. |
| Scan in parallel during apply, write the rows later | No feature version, but the stall stays linear: the scan alone was 0.5 s of CPU for a million keys. |
| A permanent range tombstone, with no per-key rows | Reads would search a set that grows until compaction, and the collector, the event log and `HashKV` would each need a second form for good. |
| A temporary tombstone, rows written by a background goroutine | The used bytes are hashed and decide refusals, so they must be known at once. That needs byte sums in the count tree: a tree update for every overwrite, and a rebuild of released data. |
| **A temporary tombstone, rows written in steps that the log paces** | |

## Design

`mvcc/deferral.go` and `mvcc/deletionstep.go` write, `mvcc/deletion.go` reads, and `state/deletion.go` has the rules of feature version 2.

- Apply counts the keys with the count tree, reserves their subrevisions, zeroes their buckets (one for 256 keys),
  and adds a tombstone to the state row. It stands for the keys that were live at the previous revision, so a
  transaction that has already changed the range deletes key by key.
- A step writes exactly the rows and events that the immediate deletion writes, and narrows the tombstone. Reads mask
  what is left; history, historic counts and `HashKV` derive its events from the index. So nothing observable depends
  on the progress but the used bytes, and the progress depends only on the log.
- A step's rows commit atomically with the state row. Open removes uncommitted rows by revision, which would miss
  these, and a row written twice breaks `SingleDelete`.
- The collector stops at the oldest tombstone.
- Later chunks of the event log are written before the deletion's size is known, so its history bytes have their own
  table, by revision. Without it, a compaction right after the deletion would not free the quota.
- Lease attachments go in the steps. Until then, a scan of attachments checks each covered key's current lease.
- The watch window holds one range event. Each overlapping stream reads its part from the index on its own goroutine,
  and watchers of one range share the encoding.
- An idle log makes no steps, so members propose a `DeletionStep` command after 50 ms without an entry.

## Apply time

`go test ./internal/state -run - -bench DeleteMillionKeys -benchtime 1x`, one run, with steps of 1,024 keys, on a
shared 32-core machine at a load average of 50.

| | The command | Allocated by it | All steps | Longest step | Longest apply during compaction |
|---|---|---|---|---|---|
| Feature version 1 | 1,719 ms | 943 MB | | | 7 ms |
| Deferred | 5.7 ms | 1.9 MB | 1,904 ms | 14 ms | 5 ms |
| Deferred, all keys on a lease | 6.8 ms | 1.3 MB | 2,963 ms | 12 ms | 13 ms |
| Revoking that lease | 5,011 ms | 1,008 MB | | | 2 ms |

Compaction was never a stall: the collector removes the rows in the background.

## Other clients

`tailrace dev --members 3 --store-no-fsync`, `tailrace bench --keys 20000 --scale 0.05 --clients 200 --watches 12500`, and
`tailrace bench delete-prefix` 5 s into it. Release 0.1.0 and this design alternate. Times are in ms. Other jobs shared the
32 cores; the load average is from the end of the run. No run had a wrong answer in the background load.

| Version | Length | Load average | Deletion | Write p99 | Read p99 | Errors |
|---|---|---|---|---|---|---|
| Old | 30 s | 53, 46, 38 | 3,932, 2,982, 2,523 | 3,670, 2,196, 2,785 | 3,637, 2,196, 2,753 | 1,017, 442, 574 |
| 256 keys a step | 30 s | 27, 82, 33 | 36, 38, 39 | 85, **262**, 85 | 78, **270**, 79 | 0 |
| Old | 50 s | 107, 108 | 4,719, 3,375 | 3,998, 2,949 | 4,031, 3,015 | 1,350, 825 |
| Old, the deletion never started | 50 s | 140 | | 471 | 496 | 0 |
| 256 keys a step | 50 s | 106, 134, 51 | 60, 100, 39 | **573, 336, 483** | **606, 336, 496** | 0 |
| Old | 22 s | 74, 68, 62 | 1,720, 4,653, 2,589 | 1,573, 4,391, 2,261 | 1,589, 4,391, 2,228 | 173, 1,329, 446 |
| 1,024 keys a step | 22 s | 56, 67, 43 | 46, 33, 44 | 130, **262**, 88 | 126, **266**, 82 | 0 |

The slow runs coincide with a saturated machine, on which the run without a deletion was as slow, but they were not
profiled. In the 30 s runs, a member's resident memory grew by 860 to 1,200 MB across the old deletion, and by 16 to 215 MB
across the new one.

## What went wrong

- The first step was 1,024 keys, a fifth of apply's time at 100 entries a second. A step cannot adapt to a slow member,
  and in the second run the latency rose for as long as the steps lasted. With 256 keys they take 40 s instead of 10.
  The gain of that change alone is not measurable in the runs above.
- Of 13 deliberate bugs, the model tests missed one: a collector that passes a tombstone. It has its own test now.
- A step's rows were first in the metadata batch. Once that could spill, a historic count in the same batch would
  have seen them beside their tombstone.
- `bench delete-prefix --check-hashes` reported a mismatch beside other load. It hashed revision 0, which is each
  member's latest. The background load's check at a fixed revision agreed in every run.

## Leases (feature version 3)

Revoking a lease with a million keys stalled apply for 5 s. Its keys are not a range, so two things were missing: a way to find
them, and their number in each bucket of the count tree.

| Option | Why not |
|---|---|
| Delete the keys in steps, each with its own revision | Not atomic: a lock could be free while the other keys of its session remain. |
| Leave the count tree too high until the steps arrive | Every count and scan on the range would be linear for minutes, and a range deletion, a split and the saved tree each need a correction. |
| Find the keys by a filtered scan of the index | A step for a sparse lease examines 625,000 rows for 256 keys. |
| **Count each large lease's keys by bucket, in memory** | |

A member tracks a lease from 4,096 attachments, and rebuilds that at Open from the attachments. The revocation subtracts one number
for each bucket, so the tree stays exact and no reader changes. The tombstone names the lease. Steps, history and `HashKV` find
its keys through the attachments; a live watch filters the index, because the attachments may be gone by then.
The ID can be granted again at once, so an attachment stays for as long as a tombstone needs it.

The costs: Open scans all attachments, and a tracked lease takes about 50 bytes for each bucket that it touches.

A tombstone now covers the rows before its event ID instead of before its revision, which removes the fallback for a transaction
that has already changed the range. The first version of that hid its own keys, since the writer holds a wider copy of the
tombstone than the step does; the model test found it at once. The limit of 32 tombstones is gone too. Beyond it, steps are eight
times as large, and a small range waits for room instead of getting a tombstone. Large ones can still pile up, one for 8,192 keys,
and a point read checks each.
