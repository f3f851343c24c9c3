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
