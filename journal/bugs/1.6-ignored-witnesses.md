# 1.6 A member serves although a report or a record shows lost entries

Status: partly fixed; no fix is possible for the rest

## Found by

Independent testers (models) of the log and of suspected bugs. The project had recorded the third trigger.

## How it showed

After the newest entries were deleted, a member served without them and issued their revisions again.

## Cause

1. A member whose own stop had ended skipped the stop reports of others.
2. The record of a killed member looked live for 90 s, and contradicted later records.
3. A member that had served ignored every lone record, also one from its own pause.

## Fix

1. Every start reads the reports. Of several repaired members, the most advanced one passes, so they do not wait for each other.
2. If only an older record contradicts the witness, a starting member waits until that record is written again or has expired.
3. A member that has lost sight of the tail heeds a record that was written since, if the PUT budget allows its position.

Two paused members still refuted that record for each other, because any live record counted. Records have two new fields:

- `tail_seen_at`. Only a member that saw the tail after a record was written refutes it.
- `position_checksum`. The stricter rule applies only to a record that is as its member wrote it. A member that has served ignores a damaged or edited one.

## Cost

Beside a wrong record, a start waits for the next heartbeat of a serving member. A plausible record with a valid checksum, from a faulty member or a copy of the prefix, stops all members if none saw the tail after it was written.

## Test

`TestRepairedMemberDoesNotStartBehindAnotherStopReport`, `TestRecordOfKilledMemberDoesNotHideLaterRecord` and `TestResumedMemberHeedsRecordFromItsPause` are in `internal/replica/recovery`. So are `TestTwoResumedMembersHeedRecordFromTheirPause` and `TestWrongRecordFromStartOfOutageStopsNoMember`.

## Independent check

An independent tester (a model) of the fix stored a wrong record with a date an hour ahead. A later outage of 4 s stopped a lone member; 0.2 kept serving.
The modification time of the object now replaces a date that is more than 2 s after it, at the cost of a second LIST. Test: `TestRefutedRecordWithFutureDateStopsNoMember`.

Another independent tester (a model) restarted the witness's member with an empty directory while the other two were paused. Its new record had applied position 0, so the stricter rule
no longer applied, and all three served 6 of 21 keys, as before the fix. A record now carries the position and date of the one that it replaced, in the new field `replaced`, until it reaches that position.
Test: `TestRecordRemainsWitnessAfterWipeOfItsMember`.

## What remains

A wrong record that no checksum exposes, from an outage or the second before it, still stops members. The bucket is then byte for byte that of a run in which
the record is true and the entries were deleted, so ignoring it would lose acknowledged writes. `TestWrongRecordWithoutChecksumFromStartOfOutageStopsNoMember` is expected to fail.

Releases up to 0.2 write neither field, so the earlier rule applies to their records, both as witnesses and as refutations. The tools use the earlier rule too.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The three original cases pass, two paused or cut-off members stop at a record from their pause, and an edited record stopped nobody. After a wipe of the witness's member, all served without the writes; that passes at 4fdfa56.
- Four runs had 123 kills, wipes, pauses, outages, prefix copies and date steps, two of them with members of 0.2; no member stopped, and none of 30,507 acknowledged keys was lost. A `replaced` position from a diverged copy stopped no member, and the original case passes.
