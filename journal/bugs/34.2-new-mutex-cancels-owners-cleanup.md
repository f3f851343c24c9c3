# 34.2 A new `Mutex` cancels the cleanup of a former owner

Status: fixed. Found by an independent model's check of the fix of [26.3](26.3-former-owner-loses-response.md).

**How it showed.** A former owner's `Lock` created a key and lost its response. `Unlock` of a new `Mutex` for that session and name returned `ErrLockReleased`, and the key owned the lock until the session ended.

**Cause.** The new candidate canceled the cleanup as the owner itself would, which keeps the request IDs and the key to spare. It had neither.

**Fix.** Another candidate waits for an owner's cleanup, until its own context ends.

**Test.** `TestNewMutexCompletesCleanupOfFormerOwner` in `tests/locks`.
