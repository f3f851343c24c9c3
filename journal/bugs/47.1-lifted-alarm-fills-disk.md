# 47.1 A lifted alarm fills an almost full disk

Status: fixed. Found by an independent model's check. A regression of the fix of [39.5](39.5-newest-deletion-frees-no-disk.md).

**Symptom.** With 8 MiB free and 32 clients that repeated puts of 1 MiB, the alarm lifted after a deletion. In 2 of 4 runs both members then ran out of space, and stayed down.

**Cause.** The deleted bytes counted as available whatever was really free. The committed puts must be replayed before any compaction.

**Fix.** While they count, a member admits one put in 2 s, and keeps its ballast. It then admits none until the space is really free: without that, 64 puts passed before the alarm returned, and one member closed its database. They count only while a quarter of the reserve is free; below that, 39.5 remains.
A floor at half of the reserve alone was tried first. A disk that puts have filled ends below it, so that undid the fix of 39.5.

**Test.** `TestLiftedAlarmAdmitsSingleWrites` in `tests/resources`.
