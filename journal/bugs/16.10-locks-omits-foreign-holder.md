# 16.10 `locks` omits a lock that only other keys block

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** With a plain key under `NAME/`, every attempt to take the lock fails, but `locks NAME` says that none is held. It shows that key only while a waiter's key exists.

**Cause.** For the Lock service, every key under `NAME/` is a candidate. `locks` finds names only through keys of the form `NAME/LEASE`.

**Fix.** If `locks PREFIX` finds no lock, it reads one key below `PREFIX/`, and says that a lock of that name would wait for it. Listing that as a held lock was rejected: by the service's rule every prefix of every key is one, so `/app` would be a lock in `locks /app`. A caller with only the operator grant cannot read that key, and gets no such line.

**Test.** `TestLocksShowsPlainKeyThatBlocksLock` in `tests/operator`.
