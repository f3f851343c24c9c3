# 26.1, 26.2 A repeated `Unlock` forgets its cleanup

Status: fixed. Found by an independent model's check of the fix of [24.6](24.6-late-unlock-deletes-next-key.md), which caused both.

**Symptom.** After a timeout, a repeated `Unlock` or `Resign` returned nil while the key still owned the lock: if the cleanup had been refused (26.1), or if `ResumeElection` had another session (26.2).

**Cause.** The candidate found its cleanup only in the process's map. A refused one has left it, and a resumed election has another key.

**Fix.** The candidate also keeps its own cleanup, which only one call can adopt.

**Test.** `TestRepeatedUnlockFinishesACleanupThatWasRefused` in `tests/locks`.
