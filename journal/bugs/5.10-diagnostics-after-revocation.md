# 5.10 A revoked token reads diagnostics from a lagging member

Status: partly fixed

## Found by

An independent tester (a model) of the fix of 5.1.

## How it showed

A member that had been paused answered GetUsage (`top`), MemberList and Defragment for a token that a rotation had ended 1 s earlier.

## Cause

These calls took a read barrier only before a refusal.

## Fix

With authentication on, GetUsage, a linearizable MemberList, Defragment and MoveLeader first wait up to 1 s for a barrier.

Still open: a member that cannot catch up in that time decides by its own state, as Status and a serializable MemberList always do. A mandatory barrier was not tried, because operators and proxies need these calls during an outage.

## Cost

Those four calls take a round trip to the store, of at most 1 s.

## Test

`TestLaggingMemberRefusesRevokedCredentials` and `TestLaggingMemberRefusesLinearizableMemberListAfterRotation` in `internal/api`. `TestMemberWithoutStoreRefusesDiagnosticsAfterRotation` is expected to fail.
