# 6.40 After a step of the store's date, a raise misses a running member

Status: partly fixed; no fix was tried for the rest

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

A record that is wrong by both clocks is still missed until the checking member has seen it change, which takes up to 30 s after its start or after the step.
That happens when a wrong date is corrected, and needs an unreachable peer port or a step of over an hour.
Counting every record until it has been seen unchanged for 90 s would close this. That was not tried.

`MemberList` and the dialing of peers still go by the member's estimate of the store's time alone.

## Cost

A killed member can block a raise once more: for 90 s after a member first reads its outdated record in a later refresh, or for up to 150 s while a wrong host clock passes its date.

## Test

`TestRaiseAfterDateStepNeedsRunningMember` and `TestRaiseAfterDateStepNeedsRestartedMember` in `tests/identity`. `TestRaiseAfterDateCorrectionNeedsRunningMember` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Without peer links, a raise was refused for 400 s beside a member of 0.2 (steps of 48 hours either way) or 0.1.2 (5 minutes), and succeeded once that member had stopped. Both tests fail without the fix.
