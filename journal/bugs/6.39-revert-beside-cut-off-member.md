# 6.39 A revert failed if one endpoint had lost the store

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

With one of three members cut off from the store, 14 of 20 previews ended with `request timed out`, before any write. Release 0.2 does the same.

## Cause

That member still answers MemberList, so it got every third call, and the tool does not repeat a range stream.

## Fix

`revert`, `settings` and `rotate-keys` use an endpoint only once it has answered a linearizable read. `history` already falls back to the bucket.
A member that loses the store during the preview can still fail it, without any effect.

## Cost

One read for each endpoint.

## Test

`TestRevertAvoidsMemberWithoutTheStore` in `tests/undo`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On real processes, 20 of 20 previews succeed beside a member without the store; `settings`, `rotate-keys` and a revert of 20,000 keys by a user without the root role succeed with tokens of 2 s, also beside a paused or cut-off member. The test fails without the fix.
