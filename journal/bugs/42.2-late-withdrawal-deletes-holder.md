# 42.2 A Lock that is resent after a login loses its key 2 s after it has returned

Status: fixed, by undoing its cause (ed9e7577), which was in no release. Found by an independent model's check, on real processes.

**How it showed.** After `rotate-keys`, a waiting Lock was refused, resent with the same attempt ID, and returned. Two seconds later the next waiter got the lock too.

**Cause.** The fix of [2.23](2.23-ended-token-loses-turn.md) withdrew the refused call's put 2 s after the refusal. A repetition with the same attempt ID has no put of its own, so nothing else kept the key.

**Fix.** A refused call withdraws its key before it answers, as in 0.4. That also ends 42.3: the manual promised that the waiter keeps its turn, which the delay did not ensure.

**Rejected.** Delaying only the calls without an attempt ID would keep a deletion that runs after its call has answered, and that must be safe for every repetition on every member. 2.23 costs only a turn.

**Cost.** 2.23 is open again.

**Test.** `TestLockThatIsResentAfterLoginKeepsItsKey` in `internal/api`.
