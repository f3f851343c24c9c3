# 4.24 One short disk and a write outage raise NOSPACE and compact all history

Status: partly fixed: no wrong alarm compacts. One that lasts a moment remains; the records cannot tell its cause from a crash

## Found by

An independent tester (a model) of the log and of leases.

## How it showed

One of three members was short of disk space, and the store refused writes for 75 s. The alarm followed 3 of 3 outages, and one of them a compaction of history that was 95 s old. Release 0.2 has it too.

## Cause

The other members could not write their records, so the short one took them for crashed. Its alarm committed when writes returned. They lifted it at once, but any member that saw it at a tick compacted.

## Fix

A peer that had space and falls silent counts until the short member has committed empty entries for 5 s. Only a member that is itself short compacts, and only after it has seen the alarm at two ticks a second apart.

An independent tester (a model) of the fix found the same bug where the members with space have lost only the store, and serve through the short one. Its commits succeed, so it raised the alarm again after each lift,
and two separate alarms passed the second rule: 15 shortages gave 134 alarms and 4 compactions. A lift by another member now counts as a silent peer's space for 35 s.

## What remains

In that case, and if the shortage begins late in an outage, the alarm is still raised until a member with space lifts it, at most once in 35 s of one shortage. Puts are refused meanwhile.
Counting every linked peer as one with space was rejected without a trial: such a peer cannot report its own shortage either, so all disks could fill without an alarm. A report over the peer links is untried.
`TestPeerWithSpaceButNoStorePreventsTheAlarm` in `tests/resources` is expected to fail.

## Cost

The alarm follows the crash of the last member with space 5-15 s later. Its first compaction is a second later.

## Test

`peerspace_test.go` in `internal/member`, and `TestMemberWithSpaceLiftsAlarmWithoutCompaction` in `tests/resources`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case raised no alarm in three outages. If the members with space lose only the store and serve through the short one, the alarm is still raised repeatedly (3 of 3), and shortages that began during that fault compacted the history (2 of 2 runs, 6 compactions in 30 shortages).
