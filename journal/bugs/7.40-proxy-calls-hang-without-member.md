# 7.40 Without a member, the proxy never ended some calls

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

With all members down, `RangeStream` and `Snapshot` without a deadline were open after 70 s, as were Lock and `Observe` with `hasleader`. A range with `hasleader` timed out after 30 s instead of getting `no leader`. 0.2 does the same.

## Cause

These calls waited for a connection without a limit. [7.9](7.9-proxy-stream-ends.md) had covered only watches and renewals.

## Fix

A new call with `hasleader` gets `no leader` after 5 s without a member, and so does a Lock or Campaign that is already waiting. `RangeStream` and `Snapshot` without a deadline get `Unavailable` after 30 s.

## Cost

A call with `hasleader` no longer outlasts an absence of all members of over 5 s. Any other unary call that has already been sent still ends at its deadline, or after 30 s, because a write may have applied.

## Test

`TestCallsEndWithoutMember`, `TestWaitingCampaignEndsWithoutMember`. The tester's case passes on real processes (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes on real processes (5 s with `hasleader`, 30 s otherwise), and both tests fail without the fix. A Lock or Campaign that is already waiting was not run on real processes.
