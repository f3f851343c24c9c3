# 1.6 A member serves although a report or a record shows lost entries

Status: partly fixed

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

What remains of 3: the record is still ignored if another member's live record is behind it, as when two members were paused.
They cannot tell that from one wrong record during an outage of the store, which must not stop a cluster.

## Cost

Beside a wrong record, a start waits for the next heartbeat of a serving member. A wrong but plausible record stops a lone member that did not see the tail when it was written.

## Test

`TestRepairedMemberDoesNotStartBehindAnotherStopReport`, `TestRecordOfKilledMemberDoesNotHideLaterRecord` and `TestResumedMemberHeedsRecordFromItsPause` in `internal/replica/recovery`. `TestTwoResumedMembersHeedRecordFromTheirPause` is expected to fail.

## Independent check

An independent tester (a model) of the fix stored a wrong record with a date an hour ahead. A later outage of 4 s stopped a lone member; 0.2 kept serving.
The modification time of the object now replaces a date that is more than 2 s after it, at the cost of a second LIST. Test: `TestRefutedRecordWithFutureDateStopsNoMember`.

A wrong record from about the last second before an outage still stops a lone member. Each member knows the store's time only to half a second, so that record looks like a true one from the start of the outage.
Ignoring it would lose acknowledged writes. `TestWrongRecordFromStartOfOutageStopsNoMember` is expected to fail.
