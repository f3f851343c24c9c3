# Guarantees

## Assumptions

Members check the bucket against itself and against what they have read. They [repair or stop](storage.md#missing-and-changed-objects)
when it has lost or changed an object. These assumptions remain. One bucket is the only arbiter and the only lasting witness: without its newest
entries it equals an earlier bucket, and plain reads and writes cannot choose a winner. So no member can check them before it answers.

| Assumption | A breach is noticed | Until then |
|---|---|---|
| The newest entries are not deleted together with all their witnesses: later entries, checkpoints, member records, and members or data directories that applied them | Never, without a witness. A member that applied them notices within 10 s, or when it starts. Records lag by up to 30 s, and one record alone stops only a member that starts or has lost sight of the log, and only if no member has seen the end of the log since it was written. MinIO hides a record that it cannot read. | The cluster continues from the shorter log |
| An entry is not deleted within 3 s of its commit, or while a PUT of it is in flight | At the next entry that names it, or within about 90 s through member records | A member without peer links can read without it, or fill its position |
| A member on a rolled-back bucket starts before others have rewritten and truncated the positions that it applied | When it starts, by the checksums in the retirement marker: it logs an error, restores and keeps its database in `diverged/`. Without those checksums it logs a warning, and keeps its database in `unconfirmed/`, even on a full disk. | The cluster serves the rewritten log |
| The store makes a PUT durable before it answers | Like a deletion of the newest entries. No request can test it, so new clusters are refused only on [servers that are known not to](stores.md#stores-that-do-not-sync). | The cluster continues from the shorter log |
| The prefix is not deleted under running members | By the first write, and within 10 s on an idle member | Reads are served. No write that begins after the deletion is acknowledged. |
| The log of another cluster, or of a copy of this prefix, is not copied into this one | By a member that applied the originals and does not restore, or at a later entry or a checkpoint that names one | Another cluster's entries count as empty. A member that restores serves the copy's history, if that is complete from its checkpoint on. |
| A running member's endpoint keeps leading to the same bucket, and no two buckets replicate to each other | After a failover to a replica, like a deletion of the entries that the replica lacks. Two-way replication is noticed only as two winners. | Members on different buckets act as one cluster |
| Only its owner deletes a pin. A second process from a snapshot of the owner's memory breaks this. | By the owner's periodic check, or when it resumes from a pause | A member that is behind truncation can trust a deleted position |
| A create-only PUT is atomic | At the first double win if the winners hear each other, and otherwise by a self-test within 38 s times the number of connected members | Two members can acknowledge different writes at one revision, above all without peer links |
| GET and LIST are strongly consistent | By the self-test at a start, if it meets a stale answer. A scan for the end of the log confirms an empty listing, but not one that is cut short. | A default read can be stale |
| Stored bytes stay intact | By the next restore, `tailrace verify` or a member's [periodic reading](storage.md#missing-and-changed-objects) of the two newest checkpoints. A missing object is noticed within 5 minutes. | A restore depends on the other checkpoint, or on a running member |
| A member's memory and processor compute correctly, which only a second computation shows | When it compares its state hash with another member's | It serves wrong values. Use ECC memory and at least two members. |

## Writes

| Guarantee | Check |
|---|---|
| A write is acknowledged only after it is in the bucket. It survives the loss of any or all members and their disks. | durability |
| Writes have one order, which respects real time. Revisions only increase. | linearizability, revision order |
| A transaction applies wholly, at one revision, or not at all. | atomic transactions |
| So does a range deletion of any size. No count, read, lease or watch shows a part of it, and a later put creates its key anew. | atomic range deletions, range deletion events |
| Comparisons are evaluated in log order, so exactly one of two conflicting transactions wins. | one winner |
| A write with a [request ID](go-client.md) takes effect at most once, and a retry on any member gets the first response. | at most once |
| A refused write has no effect, also one over a [quota](limits.md), and nothing changes without a request or a lease expiry. | no spurious events |
| A refusal for space under a caller's request ID holds for every attempt, or else it is `Unavailable`. | `TestRefusalForSpaceIsDefiniteOnlyIfItHolds` |
| A Go client or proxy with the [cluster's name](go-client.md#choice-of-the-cluster) sends no call to a cluster that has never had that name. | `TestClientsRequireClusterNameThatRestoreInherits` |

Limits:

- **A write that fails with `Unavailable` (which includes `request timed out`), `DeadlineExceeded` or
  `Canceled` may still commit**, even after a later read has not seen it. It is void once the log has
  reached a time about 30 s after a member accepted it. A paused member accepts a request only when it
  resumes, so no waiting time settles the outcome. Retry with the same request ID instead.
- **A write without a request ID is not deduplicated.** If the application sends it again, it can apply twice.
- Responses are kept for at least 10 minutes. A retry after their eviction is refused, and still has no effect. A retried lease grant
  whose lease has ended gets `lease not found`.
- A refusal for overload, for access, or for a UUIDv7 that is too far ahead speaks for one attempt. After an attempt with an unknown outcome,
  the Go client and the proxy report it as a timeout. A write that exceeded `--max-request-bytes` or `--max-txn-ops` needs a new request ID afterwards.
- A write that has applied gets `AlreadyExists` with its revision instead of a [large response](request-cost.md#work-outside-apply) that has outgrown the member's limit.
- A new UUIDv7 request ID is refused if its timestamp is more than 10 minutes from the store's date.
- A client without the cluster's name can take another cluster at its endpoints for its own, because a restore gives the same responses. So can any client for a copy that keeps the name, or for a renamed cluster while one of its members has yet to apply the change.

## Watches

| Guarantee | Check |
|---|---|
| A watch delivers every event from its start revision once, in order, with whole revisions, also when `clientv3` resumes it on another member. | watches |
| A progress notification follows every event up to its revision. | watches |

Limits: a watch without a start revision starts at its member's revision, which may lag. A watch on a member that
is cut off stays silent unless it uses `WithRequireLeader`. A watch that falls behind a compaction is canceled. With authentication, `clientv3` logs in
to resume a watch. `rotate-keys`, clock skew and a login that times out end no watch, apart from the [known issues](../../README.md#known-issues). A login that is refused, as after a password change, does. So does, as in etcd, an `auth enable` between a stream's login and the creation of its watch.

`clientv3` resumes a watch after its last event or progress notification. If that revision is compacted when a rotation, a loss of other read access or a proxy without members ends the stream,
the watch first gets a progress notification, also without `WithProgressNotify`. Callers must accept a response without events. The Go client hides it from a watch without that option. Other clients get no such notification.
It covers no revision after the rotation, and none is sent when `auth enable` ends the stream, so an idle watch can then end as compacted. As in etcd, it also can if a compaction commits before it has resumed, or just before its proxy lost the member.

## Recovery window

| Guarantee | Check |
|---|---|
| [`restore --from`](recovery.md#restore-from-a-bucket) at a revision in the window has the keys that a read at that revision shows. | `tests/undo`; restores during the run below |
| Without a point, it includes every write that was acknowledged before it began. | The same |
| A restore starts above every revision of its source and of earlier restores, or refuses. | `TestRestoreStartsAboveRestoreThatWasAheadOfTheClock` |
| A request that a backup includes never applies again, whatever the date of the restore. | `TestRestoreWithDateBehindRepeatsNoRequest` |

Limits:

- Members do not repair the objects that only the window needs.
- A restore knows of no other restore. Their order rests on the clocks of its host and the store not being wrong alike, or on the operator's `--start-revision`, which is checked only against the restored state.
- After a restore, UUIDv7 request IDs from before it are refused for up to 10 minutes, because the source may have applied them after the backup. A client whose clock is behind waits for its lag.
- A copy does not show what its source did later. `restore --from` a lagging replica lacks the newest writes, so compare the time that it prints. `import` of an outdated snapshot issues revisions again, unless it has `--ignore-later-writes`.

## Upgrades

| Guarantee | Check |
|---|---|
| Members [upgrade](../../docs/upgrade.md) from the previous release one at a time under load, and can go back until the feature version is raised. | `TestRollingUpgrade`, `TestReleasesGiveEqualResponses` |
| The data of every release opens, whole, and its log replays to the same state. | `tests/compatibility` |

Limits: what an old release did not record cannot be recovered. A request ID that a wrong date evicted before feature version 3 can apply again, and a restore can start below one that release 0.1 made, unless it has `--start-revision`.
