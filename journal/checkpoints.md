# Checkpoints

## Problem

A wiped member must serve soon after one download, at 20 GB and 9,000 writes/s, while uploads leave the
write latency alone. Pebble's files differ between members, so "upload only what the parent lacks" works
only for a member that has the parent's files.

## What a checkpoint shares

| Option | Verdict |
|---|---|
| Full upload each time | 11 GB at 32 MiB/s takes over 5 minutes, so a restore would replay up to 11 minutes of log. Rejected. |
| Parent is the predecessor | Least storage, but the two retained checkpoints share nearly every object, so one damaged object destroys both, and the log below them is gone. Rejected. |
| Parent is the one before the predecessor | Two disjoint lineages, normally from two members' disks. Costs a second copy, and each file is uploaded twice. Chosen. |

The first two were rejected by this reasoning and not built.

- **Files are matched by name, size and checksums**, since two databases reuse each other's file numbers.
  A local record of uploaded files would have to survive crashes and old disks. Instead a restarted author
  hashes its files once, and a restored member takes the checksums from the manifest.
- **The parent's author goes first**, and the newest checkpoint's author last. Others wait for an eighth of
  a full upload's duration, so that a short restart does not cost a full upload.
- **Damage in a reused object would be inherited forever.** Each upload lists the parent's objects and reads
  one reused file in 64. A restoring member reports damage through its registry record, not the log: if
  both checkpoints are damaged it cannot reach the log until another member has replaced one.
- **A damaged checkpoint is marked, not deleted**, until two usable ones are newer. A member with bad
  memory then costs uploads and never data.

## Verification

The author reads each chunk back right after its PUT, and another member confirms the hash from its own
history of hashes. A second member that downloads the checkpoint would be more independent, but would
double the time until the checkpoint is usable, and that time is replayed after every restore. Before the
upload the author checks Pebble's block checksums, or the chunk checksums would certify a damaged disk.

The running hash covers apply results, not stored bytes. No step opens the uploaded files and scans them.

## Defaults

| Setting | Value | Reason |
|---|---|---|
| Chunk size | 2 MiB | One chunk occupies a 130 MB/s link for 16 ms; 8 MiB would take 65 ms, a whole write latency. 16 PUT/s at the full rate. |
| Upload rate | 32 MiB/s | A quarter of that link, and 3 times the 10 MB/s that the reference load needs (below). |
| Log between checkpoints | 4,096 entries or 256 MiB | About 55 s of the reference load. |

The chunk size and rate are computed, not swept.

## Measured

Three members, the development store (uniform 20-80 ms, no fsync) and `tailrace bench --data-size 4GB
--read-rate 0 --watches 0 --event-rate 0 --clients 100 --duration 330s` (9,000 writes/s), with
`--log-retention 30s --cache-mib 1024`. One run, on one 32-core machine whose load average was 40-70 from
other work.

| What | Result |
|---|---|
| Steady checkpoints | Every 52-59 s; 539-577 MB uploaded of 3.0-3.7 GB, in 19-21 s |
| Upload for each byte of database growth | 2.1-2.2, so Pebble rewrote little: values are in blob files |
| During a preload at 65 MB/s | Checkpoints ran back to back and lengthened to 57 s; steady again two checkpoints later |
| Wiped member under load | Download of 3.5 GB in 7.6 s, replay of 3,936 entries (53 s of log) in 5.2 s, serving after 13.1 s |
| Bucket | 7.7 GB for a 3.75 GB database: 2.05 times. History was still accumulating at the end. |
| Peak memory | 2.7 GB for an author, 1.3 GB for the restored member |
| Write p99 in 5 s windows | 97-315 ms, both with and without an upload: the machine's load hides any effect |

With a download at 460 MB/s, replay makes the start 1.7 times the download. Replay depends on the write
rate and not on the data size, so its share falls with a slower link or more data.

### Start-up and the log's age

One member on a store without latency (`--put-budget 1000000 --log-retention 2s`), with 24 clients that
overwrite 24 keys and compact every second, wiped five times at each point:

| Positions appended | Time until it serves |
|---|---|
| 13,728 | 116-144 ms |
| 1,988,269 | 72-82 ms |

The replay differs between the two, because it depends on where the last checkpoint fell: 3 entries in the
second case. After 366 checkpoints the bucket held 11,018 objects and 1.6 MB, against 15,448 objects and
2.3 MB at position 80,000. The run lasted 12 minutes at 2,800 positions/s, so 10 million was not reached.

## Mistakes

- `Reconcile` treated a failed read-back of the listed manifest as fatal. Another member that has applied
  the checkpoint's `Drop` deletes that object legitimately. The cluster simulation found it in 2 of 1,000 seeds.
- The check that tells a tombstone from an emptied entry used the replica's context, which is cancelled as
  soon as the replica stops serving. A truncation during catch-up then ended the process instead of
  restoring. It now has its own timeout.

## Hash mismatches

Replaying beside the live state needs a second copy on the disk, and all six healthy members would do it
for one wrong member. So an outnumbered member restores at once, which is itself a replay, and only a tie
or a mismatch that survives that restore uses the second directory. Members in a majority replay only
after a replay has confirmed their opponent. Hashes travel in registry records, so a mismatch is noticed
within about 10 s under load and 90 s when idle, and the wrong member serves until then.

### A wrong majority

`TestReplayOverrulesWrongMajority` ran one seed, and failed once an unrelated change shifted the schedule. It
then failed in 4 of 30 seeds. One wrong member verified the other's checkpoint before the correct member's
`Abort` committed. Replays and restores started from the newest checkpoint, so a wrong member's replay
confirmed it, and an outnumbered member could restore the wrong state.

| Option | Verdict |
|---|---|
| Delay `Verify`, so that an `Abort` comes first | A correct member that lags for longer still loses. Not built. |
| Require every live member to verify | Hashes travel in records, so each checkpoint becomes usable 5-30 s later, and every restore replays that much more. Not built. |
| Require agreement for deletion | Chosen. It is off the restore's path, and changes no stored format. |

The collector drops checkpoints and truncates the log only below a checkpoint whose hash it computed itself and
that every running member has passed with the same hash. The oldest checkpoint, the *anchor*, is then correct if
any running member is. Replays start there, and so does the restore of a member that distrusts its state. A
verified checkpoint with another hash also causes a replay, and the winner marks it and removes its listing.

The costs are one more checkpoint interval of replay for a wrong member, no deletion while a mismatch lasts, and
up to two checkpoints without deletion after the collector loses its disk.
A wiped member can still restore a wrong checkpoint before its withdrawal, and serves until it compares hashes.

More seeds found three further defects:

- A withdrawal marks a whole lineage. A descendant that was verified during it stayed listed (3 of 120 runs).
- A slow restore lost its hold on the log in 9 of 30 seeds. With a retention of 4 s and a chunk every 3 s, the
  sampling and the heartbeat used up the difference. A restoring member now gets 5 s more.
- A read-back that failed because the member was stopping was logged as damage.

With these fixed, the package passes 300 seeds of each test.

## Recovery after an outage

In 12 of 3,000 simulation seeds a member needed 10-18 s to serve after the faults had ended. In the traces it was
waiting for one lost request whose timeout had doubled with each lost attempt before it: up to 32 s for a pin and
80 s for a chunk. The growth exists for large objects on slow links, so it now happens only if a GET of a vacant
key succeeds after the timeout. Then 3 of 6,000 seeds needed over 10 s (10.0, 10.0 and 25.9 s), against 28 before.
The timeout still grows when one request is lost repeatedly while the store answers others, which a member cannot
tell from a slow link.

## At 20 GB on separate machines

Seven 8-core members under the reference load for 30 minutes; `earlier-figures.md` has the results.

- The first wipe took 117.6 s against 70.1 s for a raw download. Replay was slow at first: 253 positions in its
  first 5 s, and 1,700 in 5 s near the end. The guess was cold disk reads, but the disk was idle. A quarter of the
  CPU went to page faults in the head cache, whose fresh pages were read before they were written, so each faulted
  twice and interrupted every core (300,000 interrupts a second).
- Writing those pages at open cut a restart after 35 s from 12.7 to 9.7 s, and the replay after a wipe from 33 s
  (8,200 positions) to 22 s (7,200). The rest of the slow start is index lookups until the cache is preloaded.
- The database grew from 12 to 19.5 GB before reclamation began, and the bucket from 24 to 42 GB. Dead values in
  blob files therefore lengthen a restore by half.
- A restart of its author abandons an upload, and the next one starts over. Three restarts of all members once
  left 8 minutes without a new checkpoint. The next section fixes this.

## Restarts during an upload

In release 0.1.0 an author that came back within 30 s began a new checkpoint, and otherwise another member did after
35 s plus an eighth of a full upload. Nothing leaked: the next `Start` finishes the abandoned ID, and `Reconcile` deletes
its objects. But the log could grow without bound in three ways. The figures are from tests on simulated time.

| Cause | Before | After |
|---|---|---|
| The author's uptime is shorter than an upload (20 s against 50 s) | No checkpoint in 10 restarts | The first checkpoint completes |
| The collector's uptime does not span two checkpoints, so it never knows its own hash at the older one | 11 checkpoints kept and no segment retired in 12 restarts | At most 4 kept, and the log is truncated |
| An upload outlasts the 131,072 remembered hashes (38 GB at the default rates), so nobody can verify it | Replaced by another upload | Verified |

| Option for continuing an upload | Verdict |
|---|---|
| Keep the snapshot on disk | After a rolling restart nobody remembers the hash at its position. Not built. |
| A new ID that references the abandoned objects | Breaks the catalog's rule for deletion, which old members apply. Not built. |
| The same ID with a new snapshot, comparing the objects by download | Costs as much of the link as the upload did. Not built. |
| The same ID with a new snapshot, and a record of uploaded chunks in the bucket | Chosen. The files are reused like the parent's, and apply is unchanged. |

On real processes, one run each: three members, a store at 20-80 ms, 800 MB of data, an upload rate of 8 MiB/s, and one
member stopped or killed every 22 s, so that each stays up for 65 s.

| Version | Checkpoints of the whole data in 7.7 minutes | Log at the end |
|---|---|---|
| 0.1.0 | 0 | 789 MiB |
| Progress recorded per file | 2, the first after 4.3 minutes | 778 MiB |
| Progress recorded per chunk | 3, the first after 2.5 minutes | 1 MiB |

What each part contributes, found by removing it:

- Without the record, no downtime is survived. Without the longer takeover timeout, 1 s is, and 12 s (1.5 stall timeouts) is not.
- If that timeout ignores the checkpoint's age in log time, members that keep restarting never replace a dead author.
- Without create-only chunks, a late PUT from the earlier process damages a verified checkpoint.

The first version uploaded the mutable files in a second pass, to keep `MANIFEST` from conflicting. That lengthened every
checkpoint, and is unnecessary because Pebble starts a new `MANIFEST` at its first flush after an open.

The costs are one PUT every 5 s during an upload, and a later takeover from an author that is gone for good: by at most
twice the time that its work takes at the upload rate, and never more than 5 minutes. A restarted author hashes
its files again at eight times the upload rate, so an uptime below an eighth of a full upload still starves.

## The author's allocations and disk reads

The runs are those at three times the reference load in [storage-layout.md](storage-layout.md#three-times-the-reference-load-with-20-million-keys).

- Each chunk was copied to a new buffer, because a cancelled request may still read its body. That was 8.5% of the author's allocated bytes.
  The buffer is now reused when the first attempt succeeds.
- Validation read each cold file at full speed before its upload. It now precedes the file's last chunk, when the paced reads have put the file in the
  page cache. A progress record still has a file complete only after its validation. The p99 of disk reads over 100 ms fell from 380 and 323 to
  180 and 191 MB/s in two alternating runs, which also added the pacing of writes. Damage is found later, by the upload time of one file.

## A wiped author

A member keeps its ID across a wipe, so it continued its upload from a restored database until a file name conflicted, 40 s later, and the others had waited up to
5 minutes for it while it restored. Now a database that was restored or empty cancels the pending checkpoint at once, and the others wait only the stall timeout
for an author whose record shows a restore. A marker of the upload in the database's directory would also cover a second restart within the first second of serving;
it is another stored file for a case that the create-only chunks already make safe, and was not built.

An upload rate that follows the log's would keep checkpoints current during a bulk load, which is most of what a restore then replays. Each checkpoint uploads two intervals,
so the rate must exceed twice the log's: by arithmetic 140 MB/s each way at 16x, on the member that has least to spare. Not built.
