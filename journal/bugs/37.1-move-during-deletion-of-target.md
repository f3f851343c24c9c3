# 37.1 A move seals while its target is being deleted

Status: fixed for a deletion that has reached a copy before the decision. Found by an independent model's reading of the fix of [23.1](23.1-repeated-move-trusts-partly-deleted-target.md). 0.4 has it too.

**Symptom.** A move was given up, and repeated while a deletion of its target had yet to reach `reservation.json`. It exited with 0, and the target lacked an entry or a chunk.

**Cause.** The command listed the target only at its start.

**Fix.** Once the copy has caught up, the command lists the target's chunks and each copy of the log again. It fails before its decision if one is gone. If that took long, further rounds follow.

**Cost.** One more listing of the target, while the cluster serves.

**Limit.** No check excludes a deletion that begins, or resumes, after it. That is a deletion of a running cluster. Deleting `reservation.json` first, as documented, excludes it.

**Test.** `TestMoveSealsNothingDuringDeletionOfTarget` in `tests/operations`.
