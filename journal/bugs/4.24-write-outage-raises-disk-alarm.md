# 4.24 One short disk and a write outage raise NOSPACE and compact all history

Status: fixed

## Found by

An independent tester (a model) of the log and of leases.

## How it showed

One of three members was short of disk space, and the store refused writes for 75 s. The alarm followed 3 of 3 outages, and one of them a compaction of history that was 95 s old. Release 0.2 has it too.

## Cause

The other members could not write their records, so the short one took them for crashed. Its alarm committed when writes returned. They lifted it at once, but any member that saw it at a tick compacted.

## Fix

A peer that had space and falls silent counts until the short member has committed empty entries for 5 s. Only a member that is itself short compacts, and only after it has seen the alarm at two ticks a second apart.

A member whose shortage begins late in such an outage can still raise the alarm for a moment, which the second rule keeps from compacting.

## Cost

The alarm follows the crash of the last member with space 5-15 s later. Its first compaction is a second later.

## Test

`TestSilentPeerHasSpaceUntilTheStoreAcceptsWrites` in `internal/member`, and `TestMemberWithSpaceLiftsAlarmWithoutCompaction` in `tests/resources`.
