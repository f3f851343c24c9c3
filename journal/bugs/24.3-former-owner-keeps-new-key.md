# 24.3 A former leader's failed campaign keeps its new key

Status: fixed. Found by an independent model's check of the fix of [13.4](13.4-failed-mutex-keeps-lock.md), which caused it.

**Symptom.** Under `namespace`, a leader whose key was deleted campaigned again and timed out. `Resign` returned nil, the new key stayed, and it later led.

**Cause.** The candidate still counted as the owner, with the old create revision.

**Fix.** It takes the revision from the put's response, and is no owner if that has changed.

**Test.** `TestFailedLockOfAFormerOwnerLeavesNoKey` in `tests/locks`.
