# 1.48 A deleted entry stays unrepaired if a peer supplies it first

Status: open; not reached

## Found by

A run of `scripts/test` on two cores.

## How it showed

Once, `TestRunningMembersRepairDeletedEntry` with peer links waited 2 minutes in vain for `verify` to pass. All three members served every write, and none logged the missing entry.

## Cause

By reading: a member audits an entry from a peer only if its own GET has already found it missing. If the peer is faster, no member learns of the deletion.

## Fix

None was tried.

## Cost

None.

## Test

That case, whose wait for the repair is an intermittent expected failure. Its other assertions, and the case without peer links, still fail the test.
