# 23.2 A paused move seals the source for a deleted target

Status: fixed. Found by an independent tester (a model) of the fixes to `move`. 0.4 has it too.

**Symptom.** The command was paused in its PUT of `move.json`. The operator had not seen `sealing the source`, and deleted the target. The command resumed and sealed the log, so only a restore was left.

**Cause.** The last check of the target preceded that PUT, and so the line after which the manual forbids the deletion.

**Fix.** The command checks the reservation and the markers after that line, and before its first seal.

**Cost.** Two round trips, during which the cluster still serves.

**Test.** `TestMoveSealsNothingForDeletedTarget` in `tests/operations`.
