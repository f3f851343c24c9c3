# 16.10 `locks` omits a lock that only other keys block

Status: open. Found by an independent model's check of 0.4.

**Symptom.** With a plain key under `NAME/`, every attempt to take the lock fails, but `locks NAME` says that none is held. It shows that key only while a waiter's key exists.

**Cause.** For the Lock service, every key under `NAME/` is a candidate. `locks` finds names only through keys of the form `NAME/LEASE`.

**Why it is open.** By the service's rule, every prefix of every key is a held lock. Listing the name that the caller gave would call `/app` a lock in `locks /app`. No fix was tried.

**Workaround.** `etcdctl get --prefix NAME/ --keys-only --sort-by CREATE`.

**Test.** The expected failure is `TestLocksShowsPlainKeyThatBlocksLock` in `tests/operator`.
