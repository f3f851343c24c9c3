# The recovery window

## Problem

The log lasted 10 minutes and the history 5, so a mistake of 40 minutes ago needed a backup. A day of the reference load is 4 million
entries, and about 1,500 checkpoints. Nothing that a member does may grow with either.

## Which checkpoints stay

| Option | Verdict |
|---|---|
| Leave them in the catalog's verified list | The anchor for hash mismatches is the oldest of that list, so a mismatch would replay a day. Every start lists it. Rejected. |
| Copy them to an archive prefix | Doubles the upload, and shares no file. Rejected. |
| A second list, entered by `Retain` instead of `Drop` | Chosen. The rule for deletion is unchanged: an object that neither list references stays unreferenced. |

- **Every fourth ID.** The catalog does not know the log's bytes, but checkpoints are due by them, so a count of checkpoints bounds a replay. Four is even, so the
  retained ones are normally of one lineage, and each file is stored once. Both lineages would survive a damaged chunk at twice the storage. Eight would double
  the replay, which is already a quarter of a restore at 4 GB. The stride doubles above 512, which bounds the catalog record at 12 KB.
- **The collector rotates through `checkpoints/data/`.** A day is about 250,000 chunks. Listing them after each checkpoint, in the collector and again in the author, would cost about $120 a month
  (computed). Computing garbage from neighbouring manifests needs no listing, but a second mechanism for late PUTs. The rotation alone does both.
- **A member that resumes from a long pause** used to meet tombstones and restore. With a window it would have replayed for as long as it was away, divided by about 15. It now makes the comparison of a start.

## Pins for readers

A pin only keeps a position occupied; the collector still overwrites its content. So a pin gives a reader nothing that the check after reading does not, needs write
access, and leaves tombstones after a kill. Readers confirm each group of up to 32 entries with one LIST.

## Stopping at a revision

A revision can lie within an entry, and within one `LeaseExpire`. Reading the keys at R after the whole entry fails if that entry compacts, and gives the leases and users of a later moment.
Apply therefore has a revision limit. The property test fails without the check inside `LeaseExpire`.

## History within seconds

The history in the database has no user, address or time, and the log does not say which commands took effect.

| Option | Verdict |
|---|---|
| Match watch events with commands by key and value | Ambiguous for two clients that write the same value. Rejected. |
| Store the origin with each revision | Costs every write, and the quota. Rejected. |
| Open a checkpoint lazily over the network | Needs stored origins too, and leaves out the newest minute. Not built. |
| Each member remembers one byte for each command, in memory | Chosen. A watch gives the events, and only the entries with their commands are read. It is lost at a restart, and the replay is the fallback. |

The client's address adds about 8 bytes to a command before compression. Its cost in time was not measured separately.

## Revert

Each key is written in a nested transaction that compares its revision with the preview's. A key that has changed is skipped without failing the others,
and a transaction or the whole plan is safe to repeat. Four transactions of at most 32 keys are in flight, which wrote 10,016 keys in about 5 s.
No measurement of other sizes is recorded.

## Measured

docs/recovery.md has the setting and the results. What each change gained:

| Change | Before | After |
|---|---|---|
| Scan the replayed state in parallel | Load and comparison 37 and 42 s (restores of 71 and 84 s; the first had a checkpoint of half the size) | 33 and 34 s |
| Files in flight: 16, 4, 2 | 16: 193 MB/s, write p99 124 ms | 4: 186 MB/s, 110 ms. 2: 145 MB/s, 109 ms. Without a download: 111 and 115 ms |

- The guess was that the serial scan would double a restore, because a backup of 20 million keys takes 175 s. At 4 GB the files were in the page cache, and the gain was a sixth of that phase.
- The replay ran at 15 times the log's speed, on one apply goroutine. Replaying the spans between retained checkpoints in parallel was not needed for an hour in 7 minutes.
- The restore misses 1.5 times a plain one at 4 GB: it downloads 4.5 GB for 2.4 GB of data. Giving the replayed database a new identity in place would save the load and the comparison,
  34 of about 80 s, but the new cluster would inherit the history and the dead values, and it would be a second way to create a cluster.
- The second round of the download comparison was lost: the store's disk filled at 24 GiB, and the members' writes failed from then on.
