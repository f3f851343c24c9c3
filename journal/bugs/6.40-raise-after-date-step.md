# 6.40 After a step of the store's date, a raise misses a running member

Status: fixed, unless the member stays paused for 45 s, or the record of a killed member accounts for its pin

## Found by

An independent tester (a model) of the core, as a lead.

## How it showed

The store's date stepped under two members of release 0.2. One was upgraded, and `settings --feature-version 4` succeeded through it while the other ran.
Without peer links a step of 5 minutes in either direction was enough. With links those steps did no harm, but one of 48 hours did.

## Cause

A running member ignores an unconfirmed step for 5 minutes, and one that starts follows the store. Each then takes the other's record for an old one.
The check of [6.26](6.26-raise-stops-serving-member.md) needs a reachable peer port and the record, which the first refresh deletes if it seems over an hour old.

## Fix

A record blocks a raise, and is not deleted for its age, if it is live by the host's clock, or if a refresh has found it newly written within 90 s of monotonic time.

After a wrong date is corrected, a record is wrong by both clocks. Every record of a lower feature version therefore counts until the checking member has seen it unchanged for 90 s of monotonic time.

`MemberList` omitted running members for the same reason. It now includes a member whose misdated record a refresh has found newly written within 90 s.
A member that starts during the disagreement omits the others until it has read their next heartbeat, for about a minute. The dialing of peers still goes by the estimate of the store's time alone.

A member of an old release that starts after a step of over an hour deletes the records of the others. If it is upgraded and the version is raised before their next heartbeat, within 30 s, the raise misses them.
A failed attempt refused every raise for 35 s after the checking member's start. That also refused the raise at the end of an ordinary upgrade: `TestRollingUpgrade` and `TestFeatureVersionNeedsEveryLiveMember` failed. It was undone.
Pins cannot stand in for the missing record: they name no member, and a crashed process leaves its own. But they can say when the wait is needed.
If the log's last segment has more pins than there are records of members that have not stopped, the raise waits until 45 s after its first check. A running member has written its record again by then.
An ordinary upgrade has no surplus pin, and does not wait.

## Cost

A killed member of an old release blocks a raise for 90 s after the checking member first reads its last record: up to 150 s after the kill, and again after each start of the checking member while the record exists.
It also does for up to 150 s while a wrong host clock passes its date.

A member that was killed and then started with the new binary finds its own old pin, and raises after 45 s. So does any other while a crashed process's pin is in the last segment.

## Test

`TestRaiseAfterDateStepNeedsRunningMember` and `TestRaiseAfterDateStepNeedsRestartedMember` in `tests/identity`.
For a correction: `TestRaiseAfterDateCorrectionNeedsRunningMember`, and `TestRecordOfEarlierReleaseCountsUntilSeenUnchanged` in `internal/replica/registry`. For `MemberList`: `TestDateStepDoesNotShrinkAdvertisedMembers`.
For a deleted record: `TestRaiseNeedsMemberWhoseRecordWasDeleted` and `TestPinOfKilledProcessOnlyDelaysRaise`. `TestRaiseNeedsMemberThatStaysPausedWithoutRecord` has the expected failure.

The tests of 6.26 and 6.34 backdated a record in place of waiting for its expiry, and now wait 90 s as well.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Without peer links, a raise was refused for 400 s beside a member of 0.2 (steps of 48 hours either way) or 0.1.2 (5 minutes), and succeeded once that member had stopped. Both tests fail without the fix.
- After a correction of the store's date by 48 hours, a raise was refused while members of 0.2 ran, and passed 92 s after the last was killed. Both changed tests of `tests/identity` still fail if the probe of the peer port is inverted.
