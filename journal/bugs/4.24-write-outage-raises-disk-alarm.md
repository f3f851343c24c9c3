# 4.24 One short disk and a write outage raise NOSPACE and compact all history

Status: fixed where the members have peer links

## Found by

An independent tester (a model) of the log and of leases.

## How it showed

One of three members was short of disk space, and the store refused writes for 75 s. The alarm followed 3 of 3 outages, and one of them a compaction of history that was 95 s old. Release 0.2 has it too.

## Cause

The other members could not write their records, so the short one took them for crashed. Its alarm committed when writes returned. They lifted it at once, but any member that saw it at a tick compacted.

## Fix

A peer that had space and falls silent counts until the short member has committed empty entries for 5 s. Only a member that is itself short compacts, and only after it has seen the alarm at every sample for a second, or for 10 s if any peer's last record showed space.

An independent tester (a model) of the fix found the same bug where the members with space have lost only the store, and serve through the short one. Its commits succeed, so it raised the alarm again after each lift,
and two separate alarms passed a first version of the second rule, which sampled twice: 15 shortages gave 134 alarms and 4 compactions.

## What remains

In that case, and if the shortage began late in an outage, release 0.4 still raised the alarm until a member with space lifted it. A short member now asks its linked peers twice a second whether they serve with space, and raises no alarm while one has said so within 3 s.
Without peer links, a shortage that begins late in an outage can still raise a brief alarm.

An attempt counted a lift as a silent peer's space for 35 s. Another independent tester (a model) showed that it missed lifts, and that beside a killed member's record, `alarm disarm` removed a needed alarm for 38 s. It was undone.
Counting every linked peer as one with space was rejected without a trial: such a peer cannot report its own shortage either, so all disks could fill without an alarm.

## Cost

The alarm follows the crash of the last member with space 5-15 s later, and any shortage up to 0.5 s later. Its first compaction is a second later, or 10 s later beside the record of a crashed member.

## Test

`peerspace_test.go` in `internal/member`, and `TestMemberWithSpaceLiftsAlarmWithoutCompaction` and `TestPeerWithSpaceButNoStorePreventsTheAlarm` in `tests/resources`. `TestSilentPeerHasSpaceIfTheShortageBeginsLateInAnOutage` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case raised no alarm in three outages. If the members with space lose only the store and serve through the short one, the alarm is still raised repeatedly (3 of 3), and shortages that began during that fault compacted the history (2 of 2 runs, 6 compactions in 30 shortages).
- The first attempt still compacted in 2 of 5 runs, and let `alarm disarm` remove a needed alarm for 38 s. After the rework, wrong alarms compacted nothing in 9 runs, a disarmed alarm returned in 2 s, and a needed alarm compacted after 1.9 s, or 10.3 s beside a killed member.
