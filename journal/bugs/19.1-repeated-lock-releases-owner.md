# 19.1 An owner's repeated `Lock` that times out releases the lock

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** Under `namespace`, a waiter acquired the lock without an `Unlock`, in 4-7 of 20 trials.

**Cause.** With a wrapped `KV`, `client.Mutex` called `concurrency.Election.Campaign`, which resigns when its context ends.

**Fix.** That of [13.4](13.4-failed-mutex-keeps-lock.md): the candidate waits by itself, and an owner's failed call deletes nothing.

**Test.** `TestFailedLockOfTheOwnerKeepsItsKey` in `tests/locks`.
