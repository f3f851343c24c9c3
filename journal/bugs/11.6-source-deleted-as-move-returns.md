# 11.6 Stale reads if the old prefix is deleted as soon as `move` returns

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A member without peer links was paused across the seal and the deletion, and then gave 22 stale default reads.

**Cause.** A member trusts its last sight of the tail for 3 s. The command returned 0.2 s after the seal, and left that wait to a sentence in the manual.

**Fix.** It returns, and advises the deletion, 6.5 s after the activation. That also covers a claim which is sent within those 3 s, and answered within 3 s more. A repeated command waits too.

**Tests.** `TestMoveReturnsOnlyOnceSourceCanBeDeleted` in `tests/operations`. Case `remaining/stale-read-after-move`.
