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

After a crash that left a hole, a restore needs `--accept-gap` until a member has filled it or reported it as the end of the log. It then loses nothing.

## Test

`TestRestoreFromReplicaWithUnprovenGapNeedsConsent` in `tests/undo`, `TestReplicaWithoutUnprovenEntryIsRefused` in `internal/ops/replay`.

## Independent check

An independent tester (a model) of the fix restarted a cluster after such a crash. Only a write fills the hole, so the restore of the healthy, idle cluster was refused for as long as it stayed idle.
A hole is now accepted if the record of a serving member ends there, with a `tail_seen_at` more than 5 s after every later object. That takes one heartbeat, about 30 s.
Test: `TestHoleAtTailOfServingMemberIsAccepted` in `internal/ops/replay`.

A second tester (a model) ran the replica's store 15 s behind the source's. A record from before the missing entry then seemed later than the objects, and the restore lost 3 acknowledged writes without an error, in 3 of 3 runs.
`tail_seen_at` must now also follow the timestamps inside the later entries, which are from the same clock. Test: the case `replica's clock behind` of the same test.
