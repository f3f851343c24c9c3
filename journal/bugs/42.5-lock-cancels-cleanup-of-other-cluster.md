# 42.5 A `Lock` in one cluster cancels a cleanup in another

Status: fixed, by undoing its cause, which was in no release. Found by an independent model's check, on real processes.

**How it showed.** Two clusters had a lease with one ID, as a restored copy and its source do. After a failed `Unlock` in one and a `Lock` of that name in the other, the repeated `Unlock` succeeded and left the key.

**Cause.** The fix of [38.2](38.2-cleanup-deletes-key-of-new-client.md) identified a cleanup by its key alone.

**Fix.** A candidate takes over only the cleanups of its own client. 38.2 is open again.

**Test.** `TestLockInAnotherClusterLeavesCleanupRunning` in `tests/locks`.
