# 1.12 An object that the store cannot read is retried without end

Status: partly fixed; no fix is possible for most of the rest

## Found by

Independent testers (models) of the dependencies and of the log.

## How it showed

After one flipped bit on MinIO's disk, a new member never served, and `verify` gave no verdict.

## Cause

Every failed read counted as an outage.

## Fix

An object is unreadable after ten reads in a row that get status 500 or MinIO's `SlowDownRead`, each followed by a successful read of `cluster.json`.
Even that may be transient, so it never counts as damage:

- A restoring member and `restore --from` skip a checkpoint with an unreadable chunk. They try it again if no older state replaces it.
- A member that an entry blocks reports the position. A member that has applied it, and cannot read it either, writes two checkpoints, and the first restores one.
- A checkpoint without a readable manifest is skipped, and serving members write two more. The collector deletes nothing while it needs that manifest.
- A marker counts as present if a listing shows it or a later one.
- A stop report counts as the most advanced one: it ends a start, unless another member serves.
- A manifest or a record may be the only witness of lost entries. A member passes a manifest once it has applied that checkpoint's verification,
  and a record once any member has seen the tail after the record's modification time (the new field `tail_seen_at`). Only then does it overwrite its own.
- An unreadable record blocks neither heartbeats nor discovery, but does block a raise of the feature version.
- Tools end with an error that names the object.

## Independent check

An independent tester (a model) of the fix found two regressions. The first fix counted every failed read, and treated an unreadable object as damaged.

- One member's cut responses, throttling, or 90 s without one of two SeaweedFS volume servers made the collector delete intact checkpoints and the recovery window.
- After 12 s of throttling, `verify` reported damage, and `restore --accept-gap` kept 19 of 200 keys.

Excluding those errors is not enough, because no status says that a fault is permanent. So the damage reports and the repair of unreadable entries were undone.

Another independent tester (a model) showed that MinIO omits an unreadable object from listings, which the fix had not assumed for records:

- A member did not see its own unreadable record, and served 1 of 21 keys; 0.2 waited. It now reads its own key even if that is not listed, and passes it only once another member has seen the tail since its start.
- The feature version was raised beside a running member of 0.2, as before the fix. A member now keeps reading the unlisted record of one that it knew as live, and refuses the raise while that is unreadable.

MinIO also fails the DELETE of such an entry, which blocked a member's collector, as before the fix. After five internal errors, the collector overwrites the request's keys with tombstones and deletes those, at the cost of up to 1,000 PUTs.

Tests: `unlisted_test.go` in `internal/replica/recovery` and `internal/replica/registry`, and `TestCollectOverwritesEntryThatCannotBeDeleted` in `internal/log/retention`.

## What remains

An unlisted record is invisible to a tool or a starting member that does not know its key, as in 0.2: MinIO omits it from both versions of LIST, also with a delimiter, and from the listing of versions.
`TestUnlistedRecordIsNotTakenForMissing/other_record` is expected to fail. A running member that knew the key refuses a raise.
A survey also reads the unlisted record of each member that was live when this one last saw the tail (`unlistedwitness_test.go`). It heeds the record if it can read it, and passes it otherwise.

An attempt to wait for such an unreadable record failed, and was undone. An independent tester (a model) of the fix suspected that it let one dead member block all others on an intact log.
On MinIO, after a kill, a flipped bit in the killed member's record and a pause of the store for 5 s, no put succeeded in the 120 s of the run. Now the first takes 0.4 s (3 runs).
The survivors get the same responses whether or not that record showed lost entries, so no rule passes both cases.
`TestUnreadableRecordOfDeadMemberBlocksNoMemberAfterOutage` shows the regression. `TestResumedMemberWaitsForUnlistedRecordOfKnownMember` is now expected to fail.

Another independent tester (a model) of the fix found the same regression with status 403, which MinIO returns for a record whose file it may not open: no put succeeded in 130 s.
Only status 500 counted as unreadable. For another member's unlisted record, a survey now counts every error and timeout, and passes it after two in a row while `cluster.json` can be read.
A refresh of the registry had the same mistake, and now counts such a record as unreadable. The first put takes 0.1 s (3 runs). A GET that hangs delays each survey and refresh by two timeouts, of 2 s each.
Bug 1.45 is the same fault for a listed record.
The tester also suspected, rightly, that 64 silent records displaced an unlisted one from the survey. That limit now applies only to listed records.
Tests: `TestNoReadFaultOfUnlistedRecordBlocksSurvivors`, `TestNoReadFaultOfUnlistedRecordBlocksRefresh` and `TestSilentRecordsDisplaceNoUnlistedRecord`.

If no fallback applies, a member logs an error that names the object, and keeps reading it: an entry that no running member has applied, a witness that nothing supersedes,
or an unlisted marker. An unreadable witness looks the same whether or not it shows lost entries, and an entry has no other copy, so no member can serve safely.
A member with a wrong state hash also waits for its replay base, with warnings only, because a newer checkpoint may share the fault.

An unreadable entry is not compared with a data directory or a checkpoint that includes it, as a damaged one never was. The next entry's checksum of its predecessor remains.

## Cost

One more GET after each failed read, and one at a start below the newest checkpoint. A transient fault can cause two needless checkpoints.
On MinIO, the whole case with a flipped bit in an entry took 31 s.

## Test

`unreadable_test.go` in `internal/replica/recovery` and `internal/ops/replay`, and `TestToolsNameObjectThatStaysUnreadable` in the latter.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original cases pass. Status 500 for each of six directories in turn, and for half of all requests, stopped no member and lost no write; bits were also flipped in MinIO's metadata of markers, pins, records, manifests and entries. That showed an ignored record and a blocked collector, whose cases now pass, except for another member's unlisted record.
- With 85% of bulk DELETEs failing and some tombstones late, the log was still truncated and no key was lost. The original cases of an undeletable entry and of unlisted records pass on MinIO.
- On MinIO, a dead member's record with a flipped bit, no content or a failing read delayed puts by at most 0.6 s after an outage. A record that MinIO answers with 403 blocked both survivors for the 130 s of each of three runs, which it did not before the survey read unlisted records.
- The original case with status 403 passes on MinIO, as do a denied directory, a live member's denied record and a GET that hangs (first put after 6 s); the truncation continued, and the new tests fail without the fix. A marker that gets status 403 still blocks the start of a member whose last entry is in that segment, unlike in release 0.2.
