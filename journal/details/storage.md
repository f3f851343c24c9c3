# Storage

## Formats

A member refuses a version that it does not know.

| Format | Version |
|---|---|
| `cluster.json`, member record, stop report, manifest, `progress.json`, `checkpoint-hashes.json`, `applied-entries`, `contradiction.json`, `owner.json`, `reservation.json`, backup | 1. Releases up to 0.2 ignore the fields `seeded` of `cluster.json`, `host_date` of a manifest, and `tail_seen_at`, `position_checksum` and `replaced` of a member record. |
| A manifest with a `key_tag`, and a backup with the spans of its request IDs | 2, from feature version 4. Below it, a backup has those in a skippable zstd frame. |
| Log entry | 1, and 2 from feature version 3 |
| Database: keys and history | 1; 2 from its first [large deletion](#large-deletions); 3 while that of a lease is unfinished |
| Command | 1 plus the flags of its optional parts, so up to 64. From feature version 3: 1 for the proposer's [range comparisons](request-cost.md#work-outside-apply), and 2 for the client's address. From feature version 4: 4 for the caller's [token key](security.md#tokens) and whether it requires authentication, 8 for the time that the write has waited, and 16 for the proposer's own refusal, its clock and the caller behind a proxy. From feature version 5: 32 for a [reading of the proposer's clocks](#time). |
| Checkpoint list with retained checkpoints | 2 |
| Database: leases, users, settings, checkpoint list and other metadata | 1. From feature version 3, a lease record has version 2, which adds the date of its renewal, and each tick of the lease clock has a record. From feature version 4, a cluster that was restored or imported with leases has a record (version 1) with the position and date of its first tick. |
| Database: users, roles and permissions as separate records, from their first change at feature version 3; [withdrawn lock calls](locks.md#calls-that-fail), from the `Withdrawal` command of that version | 1; 1 |
| Database: the use of prefix quotas, and the sources of churn, from feature version 3 | 1 |
| Database: the spans of request IDs that are in memory, and the record of each ID beyond 32,768 in one span, from feature version 3 | 1; 1 |
| Database: the charge for stored responses and the periods of refused request IDs, from feature version 4 | 1 |
| Database and backup: users, from feature version 4 | Unchanged. A user's flags are 1 for no password, 2 for the date of its credentials, 4 for a changed password and 16 for a later date that the proposer's clock disputed. The digest and date of a deleted name are a record of kind 4, or in a backup a user with flag 8. |
| Database: request IDs and requested compactions, from feature version 4 | Unchanged. Response kind 3 replaces 2 for a response that is read from history. Cause 4 is a compaction for a [limit on records](limits.md#leases-request-ids-and-stored-responses). |
| Database: the last [correction of the date](#time) and the jump that undid it, at feature version 4 | 1 |
| Database: the [age clock](#time), the ages of responses and those of checkpoints, from feature version 5 | 1; 1; 1 |
| Database: marks of history, from feature version 4 | Unchanged. The record ends with a position while the time of the newest mark is provisional. From version 5, the times are those of the age clock. |
| Apply rules ([feature version](../../docs/configuration.md#settings)) | 1 to 5. Version 2 adds the `DeletionStep` command and a field of the settings. Version 3 adds the `TimeCorrection` and `Withdrawal` commands, the limits on work, and the recovery window with its `Retain` and `Release` of checkpoints. Version 4 adds no command, but [corrects results of apply](../release-notes.md#from-feature-version-4). Version 5 adds the [age clock](#time) and the cluster's name, and ignores `TimeCorrection`. |

Two files only save time, so a member ignores them if they are damaged or have another version. Without `progress.json` an
upload starts over, and without `checkpoint-hashes.json` truncation waits for new checkpoints.

A **log entry** has these fields. Numbers are varints, and times are zigzag varints of Unix milliseconds.

| Field | Content |
|---|---|
| Prefix | `TRLG` and one version byte |
| Header | Cluster ID, position, timestamp, the writer's member ID, number of batches |
| Each batch | Incarnation, sequence, expiry time, payload length, payload |
| Predecessor (version 2) | The position that the writer knew to be committed, and that entry's trailer, or 0 if it had not read the entry |
| Trailer | CRC-32C of all earlier bytes, big-endian |

A payload is empty, or a zstd frame with a count and that many length-prefixed commands, which a skippable frame of random bytes may follow. `tailrace log` decodes entries.

While [groups cannot hear each other](architecture.md#groups-that-cannot-hear-each-other), an entry ends with a *marker*: an empty batch
with expiry time 0, which every release skips. Its sequence is the group's lowest member ID. Its incarnation holds `TRS`, a version
byte, and two 16-bit times in units of 0.1 ms: the group's interval and its wait for foreign entries. Markers affect only pacing.

A **manifest** is JSON. `checksum` is the XXH64 of the exact bytes of `manifest`, and `checksums` has the
XXH64 of each chunk. `owner_id` is the `<id>` in the keys of the file's chunks. The files form a Pebble
database. From feature version 3, `entry_checksum` is the trailer of the entry at `position`, if the author knows it,
and `max_revision` and `max_date` are upper bounds of the state's revision and date. `host_date` is the author's wall-clock time, if `max_date` is more than 10 s behind it.

```json
{"format_version":1,"checksum":912873645,"manifest":{
  "cluster_id":77120934,"id":12,"position":48211,"hash":5512098734,
  "files":[{"name":"000104.sst","size":3100000,"owner_id":8,"chunk_size":2097152,"checksums":[8812,40913]}]}}
```

## Checkpoints

A checkpoint is due after `--checkpoint-interval` (10 minutes), 4,096 entries or 256 MiB of log, whichever comes
first. An idle cluster takes none. `--checkpoint-upload-rate` (32 MiB/s, at least 1 MiB/s) limits the upload, and the reading back.

1. A member starts a checkpoint through the log, which admits one at a time. Another member takes over
   after 30 s without progress.
2. It checks the block checksums of each file that the parent checkpoint lacks, uploads the file and
   reads it back.
3. It publishes the position and state hash that it read from the files.
4. Another member confirms that it computed the same hash at that position. The author confirms it
   itself only if it is alone, or if no member has answered in 15 s.

An author that restarts continues its upload, after it has hashed its local files again at eight times the upload
rate. The other members wait up to 5 minutes for it, as long as the upload has averaged half of the rate. They wait 30 s for an
author that restores. An upload starts over if the author's database was replaced, or if it has stored more than twice the database's size. The objects
of a cancelled upload are deleted. Progress is recorded every 5 s, and more often after a start, from 250 ms on.

Frequent restarts and wipes lift the pacing, because truncation depends on checkpoints:

| Condition | Effect |
|---|---|
| A continued upload is older than 30 s, and has averaged less than half of the rate | The author hashes its files at the speed of its disk |
| Two checkpoints in a row were cancelled | The upload rate doubles, and again for each further one, up to 16 times, until one is verified |

An author that restarts must stay up for about a second longer than it needs to read its files. One that is wiped must stay up for a sixteenth of a full upload.

The bucket keeps the two newest verified checkpoints. They share no object: a checkpoint's parent is the
one before its predecessor, and two members normally alternate as authors. Expect the bucket to hold
twice the size of a member's database, the files that changed since the parent during an upload, and the
retained log.

With a recovery window, every fourth checkpoint is *retained* instead of dropped, and so are the two oldest if the log does not reach back to the start of the window. Only the operator's commands read those. The collector then lists
a part of `checkpoints/data/` after each checkpoint, about as much as it would without a window, so unreferenced chunks wait for that rotation.

## Truncation

A segment is retired once it is below the older of the two checkpoints, older than `--log-retention` (10 minutes), below the newest checkpoint that precedes the recovery window, and
below every member that has made progress within `--log-retention`. A restoring member also keeps its
checkpoint from being dropped. While running members disagree on the state hash, the checkpoint that precedes
the disagreement and the log above it are kept, and the bucket grows.

A retired segment is deleted, unless it is pinned. A listing of the pins counts only if it reaches the collector's own pin. In a pinned segment, the entries become tombstones, which tell a
member that resumes from a pause of any length to restore. A process that ends without a clean stop
leaves its pins, and so about two segments of empty objects, in the bucket: no other process can tell that it is not merely paused.
If you are certain that it has ended, delete its pins, and a later sweep deletes the tombstones. `retired/` grows by one object for each segment, with 4 bytes for each entry.
The collector takes these checksums from `applied-entries`, or with one GET for each older entry. It waits for the end of an outage, and omits a checksum after ten failed reads in a row while `cluster.json` can be read.
A member behind the truncation compares them with its own, which shows a rollback of the bucket.

The collector works in steps of 1,000 positions or one segment. It retires a step's segments concurrently,
and keeps pace with the log at any segment size. Once in five retention periods it sweeps retired segments for objects that late PUTs
recreated. A sweep lists at most 32,000 objects, however many members have died, and the next one continues from there.
A segment whose marker the store rejects ten times keeps its entries, and each sweep tries again.

A start lists neither tombstones nor the recovery window. On a simulated store at 50 ms, a member with an empty disk serves after 56 requests and 0.5 s, on a new cluster
and beside the pins and tombstones of 10,000 dead members and 4 million retained entries (`go test ./internal/replica/recovery -run - -bench Start`).

## Large deletions

A DeleteRange of 8,192 keys or more, alone or in a transaction, writes one range tombstone.
It takes one revision, and reads, counts, watches, leases and `HashKV` see it whole at once. The per-key rows are
written afterwards: 256 keys after each log entry, and 8,192 after a `DeletionStep` command, which members add while the log is idle.
A million keys take about 40 s on a busy log. The progress is part of the replicated state, so it survives restarts and is in checkpoints.

- Until its row is written, a deleted key counts toward the quota as live data, and a compaction does not free it.
- A watch on the range reads its events from the database. If the rows are written and a later revision is compacted
  before it does, it ends with `ErrCompacted`, like any watch that is behind.
- The same holds for a deletion with `prev_kv`, and for the revocation or expiry of a lease with about 5,000
  keys or more. With more than 32 unfinished deletions, entries write 2,048 keys, up to about 55,000 a second. With 256, a large DeleteRange waits.
- An expiry that would wait for costly commands also writes a tombstone from about 1,700 keys or 256 KiB of keys, unless more than 32 deletions are unfinished.
- In a log of feature version 2, a deletion is applied key by key if it asks for `prev_kv`, if its transaction has already changed a key in
  the range, or if 32 deletions are unfinished.

## Time

Entries carry the store's date, which members estimate from `Date` headers. A date can cause a refusal, but never makes the cluster forget, grant or select anything by itself.

Every few seconds, a command also carries its member's wall clock and the monotonic time since the previous such *tick*. The sum of the ticks is the *age clock*, by which
history, stored responses and the recovery window age. It costs no request. It stands still while no member runs, and starts at 0 at the raise to feature version 5, so data can stay longer, but never goes early.
[Points in time](recovery.md) and [outside tokens](security.md#outside-tokens) compare the two dates.

| Event | Result |
|---|---|
| The date jumps by more than 10 s | A member ignores the jump until its host's clock agrees, or for 5 minutes. A starting member waits up to 15 s. |
| A gateway's `Date` differs from both the host's clock and the modification times in listings | The member subtracts the offset |
| A member follows a date that is wrong by over 10 minutes | New UUIDv7 request IDs are refused until it is right again. Retries get their stored responses. |
| Clients' clocks were ahead with it | The timestamps that they used are refused when the real date reaches them |
| The log's date jumps ahead by more than about 30 s | The writes in flight time out without effect |
| It steps back | Writes in flight stay valid for up to 90 s longer |

At feature version 4, history and stored responses age by the store's date, so a step ahead can remove them early. Members log a correction about 5 s after the date is right again.

## Recovery

| Situation | What the member does |
|---|---|
| Empty data directory | Downloads the newest checkpoint, replays the log and passes a read barrier, then serves |
| Intact data directory | Replays from its own position, or restores if that is retired or replay would be slower. If no later checkpoint is usable, it replays, or waits for one. |
| Paused or cut off for longer than `--log-retention` | Closes its client connections and restores, if its position is retired or replay would be slower |
| Damaged local disk | Closes its client connections and restores. Repeated restores back off to 30 s. |
| Full local disk, or no memory or file descriptors | Closes its client connections, [keeps its database](operations.md#shortages), and opens it again |
| A checkpoint is damaged or does not open | Restores the older one and reports the damage, which makes the cluster take a replacement |
| A chunk is *unreadable*: ten reads in a row, in about 9 s, get status 500 or MinIO's `SlowDownRead`, or are cut at the same offset, while `cluster.json` can be read | Restores the older checkpoint, or tries again. It reports no damage, because the fault may be transient. |
| An entry is unreadable | Reports the position, and restores a checkpoint above it, which a member that has applied the entry writes. Until then it reads the entry again. |
| Every copy of a manifest is unreadable | Restores the older checkpoint. Serving members write two more, and delete nothing while they need the manifest. |
| A member record is unreadable: four reads fail in any way, or time out, while `cluster.json` can be read | Confirms the end of the log only if a member has served since the record was written. Otherwise it logs the key and waits. Another member's record that listings omit, as on MinIO, is passed after two such reads. |
| A stop report is unreadable | Does not start, unless another member serves |
| A retirement marker is unreadable | Takes the segment as retired if a listing shows this marker or a later one. Otherwise it tries again, or starts from a later checkpoint. |
| Reads are throttled, or cut at varying offsets | Retries until the read succeeds |
| Every checkpoint damaged | Logs `no usable checkpoint` and waits for a running member to upload one |
| State hash differs from most other members | Checks that the log is still the one that it applied, and restores the oldest checkpoint, on which all running members agreed. If the hash still differs, or if there is no majority, it replays from that checkpoint in a second directory, and the member that the replay contradicts restores. |
| State hash differs from a verified checkpoint | Replays in a second directory. If that confirms the member, it withdraws the checkpoint from restores, and the cluster takes a replacement. |

A restore downloads beside the old database, and keeps that until the member serves again. On a disk without room for both, the member first
reads the whole checkpoint and lists the log above it, and deletes the old database only if both are complete. Behind a truncation, the checksum of the database's last entry must also match its retirement marker.
Otherwise the restore names the directory, and waits until you enlarge the disk, or move or delete the database.

### Missing and changed objects

The [checks of the store](#checks-of-the-store) find these. [Operations](operations.md#when-a-member-stops) says what to do after a stop.

| Situation | What the member does |
|---|---|
| An entry that it needs is missing, empty or damaged | Stops answering, reports the position, and restores a checkpoint above it. It waits for one while another member runs, and otherwise exits. |
| An entry that it has applied, or a checkpoint's chunk, is missing or damaged | Keeps serving, and writes checkpoints until two are above the damage |
| Its newest entry is missing, with all later ones | Exits, because other members may have acknowledged later writes |
| A position holds another entry than the one that it read | Exits |
| A checkpoint ends with another entry than the log holds | Does not restore it, and replays the log if it can. A serving member replaces a checkpoint whose manifest was overwritten. |
| Its database lacks a batch of the entry at its position, or its directory is from release 0.1 and none of the last entries has the database's date | Restores, and keeps the database in `diverged/` |
| `cluster.json` is missing, or names another cluster | Exits, and deletes nothing more under the prefix |
| A position holds an entry of another cluster, from a member that outlived its prefix | Applies it as an empty entry |
| A `retired/` marker lies above the newest checkpoint, and the log verifies no later one | Deletes the marker, unless one within that part of the log names segment 0 or has a neighbour, as in an incomplete copy |
| One of its pins is missing | Replaces it, or exits if the segment was retired meanwhile |

Serving members look for damage when another member reports some, and one of them lists the checkpoints and the log every 5 minutes.
A listing shows missing objects. That member also reads the next 16 chunks of each of the two newest checkpoints every 5 minutes, about 3 hours for each GiB, and replaces a damaged checkpoint.
Damaged content is otherwise found by a restore or by [`tailrace verify`](operations.md#verifying-the-bucket).

MinIO does not list an object with damaged metadata, and deletes it only after it has been overwritten. Such a member record holds back only the start of its own member, and a raise of the feature version by members that knew it.

A member that exits keeps its database and records the reason, so a restart cannot replace the database. It serves again only if the
bucket again holds every entry that it applied, up to the newest.

## Checks of the store

A deleted entry looks like the end of the log. So a member that starts, or that has not seen the end for 3 s, first lists the log
above its position and reads the last entry, its segment's retirement marker, the checkpoints and the member records. It repeats the survey if
its polls of the end were interrupted for more than 3 s meanwhile. Until then it claims no position and
serves no default read. The 3 s count from when a request was sent, or a peer's entry written, so writes and default reads start to fail once store requests take more than about 2 s (1.5 s without peer links), and all fail above 3 s.
A member never claims a position that one of these covers. If a later GET of such a position returns 404,
it asks its peers for the entry, and they check the object too. Without the entry:

| Evidence that the position was committed | The member |
|---|---|
| A later entry names it or a higher position, or lies 64 or more positions above it; a verified checkpoint, which a later entry has published; its own `applied-entries` | Reports a [gap](#missing-and-changed-objects) |
| Two peers; a member record whose own position is in the log | Reports a gap |
| One member record | Reports a gap if it is starting, or did not see the end of the log when the record was written, unless another member has seen the end since. It waits for a fresh record of that member. A member that has served ignores a record with a wrong checksum. |
| One peer | Waits 5 s, then ignores that peer |
| Only later entries, as a crash can leave them | Fills the position. At a start it first waits 1.5 s for peers, or 35 s for fresh records if 16 or more entries of version 1 follow. |

Three more GETs guard a claim:

| GET | When |
|---|---|
| `cluster.json` | Beside each claim. A write is acknowledged only after such a read that followed its start, so writes fail while the object cannot be read. |
| The segment's retirement marker | After the claim, and after any read of an entry, unless the member has seen the end of the log in or below that segment within 3 s. With a `--log-retention` of 10 s or more, a missed pin then causes no wrong entry. |
| The position | Before the claim, on a member that hears none of the other members, unless the log is busy; after a second without a commit, also on one that hears only some, or whose GETs average less than 15 ms |

A member stops when a position has two winners:

| Evidence | When |
|---|---|
| Its PUT succeeds, or a GET returns an entry, at a position where it knows another one | At once |
| An entry names another checksum for its predecessor than the member read | Before it applies that entry |
| A peer announces another entry, and a GET or the self-test confirms the fault | It commits nothing during that check, for up to 2 s |
| Its last entry has changed | It reads that entry every 10 s, unless the log is busy |
| A second create-only PUT of one `selftest/` key succeeds | About every 30 s in each group of connected members, unless the store has just refused their claims. An error or a timeout is no evidence. |

## Data directory

| Path | Content |
|---|---|
| `lock` | Locked while a member runs |
| `state/` | The database, and `checkpoint-hashes.json`, the hashes that this member computed at the verified checkpoints |
| `applied-entries` | The checksums of the last 131,072 entries that the member applied |
| `owner.json` | The cluster's ID and initial settings |
| `contradiction.json` | Why the member stopped |
| `snapshot/` | Hard links to database files, during an upload |
| `incoming/`, `replaced/` | The new database during a download, and the old one until the member serves again |
| `replay/` | A second database, while a hash mismatch is decided |
| `diverged/` | A replaced database that a hash or a retirement marker contradicts, with previous ones in `earlier/`. It may be the only copy, so the member never deletes it. Delete it once the cause is known. |
| `unconfirmed/` | The same for a database that no checksum confirms, because its marker is empty, damaged or unreadable, or `applied-entries` lacks its position. Delete it unless the bucket was rolled back. To rebuild from it, move it to `state/` in a new directory with an empty `lock` and a copy of `owner.json`. |
| `restore-required` | Marks `state/` as unusable. After a hash mismatch it holds the ID of the checkpoint to restore. |

Deleting the directory of a stopped member is safe while `tailrace verify` passes, unless the member stopped because of the bucket.
Starting a member on a copy of a directory, taken at any time, such as a volume snapshot or a machine image, is always safe.

## IAM permissions

```json
{
  "Version": "2012-10-17",
  "Statement": [
    {"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject"], "Resource": "arn:aws:s3:::BUCKET/PREFIX/*"},
    {"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::BUCKET"}
  ]
}
```

Without `s3:ListBucket`, S3 answers a GET of a missing key with 403, and a member cannot find the tail.
Read access to the prefix is access to all data and to the peer CA. This policy has not been run against AWS.

## Unsafe bucket settings

Members notice these and [repair the bucket or stop](#missing-and-changed-objects), within the [assumptions](guarantees.md#assumptions).
A repair needs a member that still has the data.

| Setting | Effect |
|---|---|
| A lifecycle rule that expires current objects under the prefix | Members replace expired chunks and old entries with new checkpoints. They **stop** when `cluster.json`, the oldest object, or the newest entry expires. If no data directory survives, **the data is lost**. |
| A transition to an archive class | Restores fail. |
| Deleting or rolling back objects manually | Members repair a gap, and **stop** at a loss of the newest entries. |
| Serving from a copy or a replica of the prefix | Its members form a separate cluster. Replication does not preserve order, so run `tailrace verify` on the copy first: a member does not start past a gap. |
| A cache or CDN in front of the bucket, or an eventually consistent store | A cached 404 gives stale reads. The self-test at start-up refuses a store on which it sees one, or a listing that lags. |
| A directory bucket (S3 Express One Zone) | Refused, because it does not list keys in order. |
| A policy that requires `If-None-Match` on every PUT, or denies DELETE | Member records, tombstones and truncation stop working. |
| Versioning or Object Lock | **Do not enable it.** Ceph 16 then ignores `If-None-Match`, so members [stop](#checks-of-the-store) or refuse to start. On AWS it is correct but slow: a busy log leaves 3.9 million delete markers a day, and millions of versions throttle a bucket. If it is mandatory there, expire noncurrent versions after one day and set `ExpiredObjectDeleteMarker`. |
| A store that enforces create-only PUTs only at times or in one region | **Can lose data** until members notice two winners. MinIO without read quorum and Tigris's multi-region default are reported to do so, and a self-test need not see it. |
