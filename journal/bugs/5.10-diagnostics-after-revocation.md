# 5.10 A revoked token reads diagnostics from a lagging member

Status: partly fixed; no fix is possible for the rest

## Found by

An independent tester (a model) of the fix of 5.1.

## How it showed

A member that had been paused answered GetUsage (`top`), MemberList and Defragment for a token that a rotation had ended 1 s earlier.

## Cause

These calls took a read barrier only before a refusal.

## Fix

With authentication on, GetUsage, a linearizable MemberList, Defragment and MoveLeader need a barrier. A first fix waited only 1 s for it.

Status and a serializable MemberList remain stale reads. A member that is cut off sees the same whether or not the others have revoked a credential,
and programs rely on its Status to learn that it is cut off, and on its MemberList to find the others.

## Cost

With authentication on, those four calls take a round trip to the store, and fail without it.

## Test

`TestLaggingMemberRefusesRevokedCredentials` and `TestLaggingMemberRefusesLinearizableMemberListAfterRotation` in `internal/api`. In `TestMemberWithoutStoreRefusesDiagnosticsAfterRotation`, the two stale reads are expected failures.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only.
