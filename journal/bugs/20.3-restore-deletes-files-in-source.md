# 20.3 `restore --from-data-dir` deletes files in its source

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** The command deleted `snapshot/` in the directory of a member that was killed during a checkpoint. No data was lost.

**Cause.** It took the lock as a starting member does, which deletes the temporary databases.

**Fix.** It only locks.

**Test.** `TestStoppedStateDeletesNoTemporaryDatabase` in `internal/replica/datadir`.
