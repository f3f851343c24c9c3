# 42.6 A new client's `Lock` waits for the cleanup of a client that is cut off

Status: fixed, by undoing its cause, which was in no release. Found by an independent model's check, on real processes.

**How it showed.** An owner's `TryLock` failed without a connection. The program resumed the session with a connected client, whose `Lock` waited until its deadline.

**Cause.** A candidate waits for an owner's cleanup ([34.2](34.2-new-mutex-cancels-owners-cleanup.md)), and the fix of [38.2](38.2-cleanup-deletes-key-of-new-client.md) extended that to other clients.

**Fix.** That of [42.5](42.5-lock-cancels-cleanup-of-other-cluster.md).

**Test.** `TestLockDoesNotWaitForCleanupOfAnotherClient` in `tests/locks`.
