# 39.5 The disk alarm stays if the deletion is the newest revision

Status: open; an attempt was undone. Found by an independent model's check. Release 0.4 has it too.

**How it showed.** Under the disk's NOSPACE alarm, one deletion of a prefix and a compaction freed nothing, and puts stayed refused. With one more deletion before the compaction they worked within 5 s.

**Cause.** A compaction at R keeps the versions that R superseded. Only a later revision lets them go, and the alarm refuses the put that would create one.
The quota's alarm is not affected, because its figures drop at R: a put succeeded within 10 ms, with 40 and with 41,600 keys.

**Failed attempt** (d068ef2d). After a complete reclaim at the newest revision, the member counts that revision's history bytes as available until the revision changes. The alarm lifts, a write passes, and the alarm returns and compacts.

On disks of 220 MiB, puts passed after 12 to 15 s, were refused for another 1.5 s, and then all space was free. With two members and eight writers of 1 MiB, the free space fell to 27 MiB, and no member closed its database.

With less free space, the waiting puts [filled the disks](47.1-lifted-alarm-fills-disk.md), so it was undone.

**Rejected, without a build.**

- Removing R's predecessors at R. `HashKV` covers them, so members of 0.4 would disagree, and a watcher that is behind reads the keys of a range event from them.
- A revision without events, proposed by a member. Apply has no such command at feature version 5. Version 6 could add it, which is the fix left to try.

**Test.** The expected failure is `TestAlarmEndsAfterTheDeletionOfTheNewestRevision` in `tests/resources`.
