# 23.1 A repeated move trusts a partly deleted target

Status: fixed. Found by an independent tester (a model) of the fixes to `move`. 0.4 has it too.

**Symptom.** A move was given up, the deletion of its target was interrupted before `reservation.json`, and the move was repeated. It exited with 0, but the target lacked chunks or entries. With wiped members, all keys were lost.

**Cause.** A manifest in the target vouched for its chunks, and `move.json` for the log below its position. Those shortcuts are for a sealed cluster, but applied before the seal too.

**Fix.** Until the source has a seal, a repeated command lists all chunks, entries and retirement records of the target, and copies what is missing.

**Cost.** One listing of the target, while the cluster serves.

**Test.** `TestRepeatedMoveRefillsPartlyDeletedTarget` in `tests/operations`.
