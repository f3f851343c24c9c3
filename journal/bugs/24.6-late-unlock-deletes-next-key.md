# 24.6 A late `Unlock` deletes the key of the session's next `Mutex`

Status: fixed. Found by an independent model's check; 0.4 has it too.

**Symptom.** `Unlock` timed out on a paused member. A new `client.Mutex` with the same session and name locked, and the late deletion then applied: two owners in 8 of 8 trials.

**Cause.** Only the first `Mutex` knew of the unfinished release.

**Fix.** It becomes a cleanup of the process, as after a failed `Lock` ([13.4](13.4-failed-mutex-keeps-lock.md)). The next acquisition completes it first, and so gets a new create revision.

**Test.** `TestLateUnlockSparesTheNextMutexOfItsSession` in `tests/locks`.
