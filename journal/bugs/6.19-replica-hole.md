# 6.19 `restore --from` ends at a hole that no object proves to be a gap

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

A replica had entry N but lacked N-1, both acknowledged. The restore stopped at N-2 with status 0.

## Cause

Entry N was claimed before N-1 committed. A crash leaves the same objects without any loss.

## Fix

The bucket cannot tell the two apart, so `restore --from` refuses, names both cases and offers `--accept-gap`. That is what the manual of 0.2 says of a missing entry.
It first waits 5 s for the position, and continues if a member or the replication fills it. Only a later entry of the same cluster makes a hole.

A replica that lacks all entries from some position on has no hole. It equals the bucket of a cluster that stopped there, which remains a documented limit.

## Cost

After a crash that left a hole, a restore needs `--accept-gap` until a member has filled it, which takes a write. It then loses nothing.

## Test

`TestRestoreFromReplicaWithUnprovenGapNeedsConsent` in `tests/undo`, `TestReplicaWithoutUnprovenEntryIsRefused` in `internal/ops/replay`.

## Independent check

An independent tester (a model) of the fix restarted a cluster after such a crash. Only a write fills the hole, so the restore of the healthy, idle cluster was refused for as long as it stayed idle.
An exemption was built for a hole at which a serving member's record ended, with a `tail_seen_at` after every later object. Two more testers (models) each made it lose 3 acknowledged writes without an error:
one with the replica's clock 15 s behind and, after a repair, one with an old record from a date that was 60 s ahead. Dates cannot order a record and an entry, so the exemption was undone.
Test: `TestRecordOfServingMemberDoesNotExcuseHole` in `internal/ops/replay`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- 44 restores from a busy cluster under faults had every acknowledged write, and a crash's hole is refused without `--accept-gap`. A serving, idle cluster was refused too; at a4d4e3c it passes 50 s after the start.
- The idle cluster's restore passes after a heartbeat. A replica whose clock was 15 s behind was restored without acknowledged writes, with status 0.
- A replica whose clock is 15 or 60 s behind is now refused, and an idle cluster's own hole is still accepted. If the source's date steps back after the record, the restore still loses acknowledged writes without an error (3 of 3 runs).
