# 19.3 An owner's repeated `TryLock` creates the key again after `Unlock`

Status: fixed. Found by an independent model's check of 0.4, in 2-3% of trials with a timeout of 1-3 ms.

**Cause.** An owner's call that timed out did not record its write, which could apply after the release.

**Fix.** That of [13.4](13.4-failed-mutex-keeps-lock.md): `Unlock` first settles every such write.

**Test.** `TestLateCreationOfFailedLockLeavesNoOwner` in `tests/locks`.
