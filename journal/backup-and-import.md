# Backup, restore and import

A new cluster must be able to start with data: from a backup, or from etcd. Keys keep their revisions, 20 GB must
fit in bounded memory, and nobody may ever be served half of the data. Options marked *not built* were rejected on
reasoning alone.

## How the data enters the cluster

| Option | Verdict |
|---|---|
| Puts through a running cluster (not built) | Cannot keep revisions, and clients could see a partial state. |
| A log command that writes a key with given revisions (not built) | Every member replays 20 GB, and apply gains a rule that breaks its revision order for good. |
| Build the database locally and upload it as checkpoint 1 | **Chosen.** Members start as after any wipe; apply is unchanged. |

`mvcc.Load` writes index rows and the count tree directly, and no events. The store is compacted at an empty
revision above every key, so no read needs an event. That is why an import ends at etcd's revision plus 1: at
etcd's own revision, a watch from there would be owed events that a snapshot of live keys does not have.
Keys of one revision get distinct subrevisions, because the value cache is keyed by event ID.

Segment 0 is retired and the checkpoint is in segment 1. Otherwise a member that found the checkpoint damaged
would fall back to an empty state at position 1, and serve it.

## Atomicity

Writing `cluster.json` last is not enough: two loads, or a load and `init`, would mix their objects in one prefix.
So the load first creates `cluster.json` with `"incomplete": true`, create-only, and overwrites it at the end.
All reading and comparing happens before that, so bad input leaves the prefix empty. A test interrupts the load
at each of its PUTs.

## The backup format

| Option | Verdict |
|---|---|
| A tar of a Pebble checkpoint (not built) | Faster to write, but it carries history and garbage, ties backups to the storage format, and a restore would have to rewrite the cluster ID, catalog and revision anyway. |
| bbolt, for `etcdutl` (not built) | Cannot be streamed: the member would need a second copy on its disk. |
| Records in key order, in one zstd stream | **Chosen.** Restore and import share one interface, `state.Contents`. |

The token key is left out, so that a backup cannot be used to forge tokens for the live cluster.

## The revision after a restore

The backup does not know how far the old cluster went. etcd asks the operator for a bump, and suggests 10⁹, which
lasts three hours at 100,000 writes/s. A fixed bump also gives two restores of one backup the same revisions.
The store's time in microseconds has neither problem, needs no flag, and stays below 2⁵³ for JavaScript clients
until the year 2255. That was too high for clients with 14 digits: see `restore-revision.md`.

## Request IDs: a wrong guess

Responses are keyed by log position and are not transferred. I first set the floor for UUIDv7 IDs to the store's
time at the restore, expecting that to be after every request in the backup. The test applied a put twice:
the store's clock comes from a `Date` header and lags by up to a second, and a client's clock may lead. The backup
now records a floor above the newest stored ID, which depends on no clock.

## Reading a running etcd

Paging with Range gives no password hashes, and lists leases at another instant than the keys. The import
therefore downloads a snapshot, which leaves one parser for both sources, and uses Range only for an independent
comparison. Each page is bounded by an end key, because etcd counts the whole remaining range under a limit.

## Measurements

Single runs on tmpfs, on a 32-core machine with a load average of 40 to 180 from other work, so the times are
upper bounds. Values have 1,000 bytes and compress 2:1.

| Keys | Backup | Member's peak memory | Restore | Its peak memory |
|---|---|---|---|---|
| 1,000 | 0.02 s | 65 MiB | 0.1 s | 60 MiB |
| 1,000,000 | 6.1 s | 707 MiB | 9.6 s | 348 MiB |
| 20,000,000 | 175 s | 792 MiB | 236 s | 503 MiB |

Of the 236 s, loading took 56, the comparison 119 and the upload with its read-back 47. The file's side of the
comparison ended after 56 s, so the limit is the single-threaded scan of Pebble, at about 170,000 keys/s. A backup
is the same scan with compression on the same goroutine. Scanning ranges in parallel would shorten both, but would
take a member's cores from its clients, and was not tried.

Importing 1,000,000 keys from a running etcd took 71 s: download 18, checksum and index 9, load 7, comparison with
the file 6 and with etcd 22, upload at 20-80 ms 9.

The upload's progress total was 20 times too small: Pebble v2.1.7 leaves the blob files that exist at Open out of
`DiskSpaceUsage`. `Store.DiskBytes` now corrects that.

## Following a running etcd

The cut-over must take under 10 s with 2 GB, where a whole import takes over a minute.

| Option | Verdict |
|---|---|
| Replay etcd's events through running members that refuse clients (not built) | Members would be warm at the cut-over. But apply would need commands that bypass limits, quota and permissions, and a logged "not serving" state, for good. |
| Upload the first state, and write the changes as log entries (not built) | The same commands, and members would replay all of them in the pause. |
| Keep the local database current, and upload its new files as they appear | **Chosen.** Apply is unchanged. The pause has one small upload, and the members' download. |

Only immutable files are uploaded ahead. Pebble's manifest keeps its name between snapshots, so a late PUT of an earlier one could
overwrite the final one. The watch starts before the snapshot, because etcd may compact during the load.

The state starts at etcd's compaction revision and replays the snapshot's history, instead of starting at its newest revision. A watcher
of a quiet key resumes from a revision that may be much older than the import, and would otherwise get "compacted" where etcd gave none.

What starts the cut-over: a quiet period alone was rejected, because an etcd at night is quiet too. A signal needs no terminal and no
further object. What counts as a change: etcd's Raft index would cover everything, but logins and the health checks of 3.4 move it,
so the revision, the leases and the auth revision are compared instead.

## Export

etcd cannot be given revisions through its API. Writing its bbolt file would keep them, but ties the export to etcd's storage version
and needs a new etcd cluster from a restore (not built). Puts in batches give several lock candidates one create revision, and each
would then hold the lock, so keys that end with their lease ID are written last, one by one, in their old order.
