# 38.2 A `Mutex`'s cleanup deletes the key of a new client with the same lease

Status: open; an attempt failed. Found by an independent model's check, by reading, and shown on a real member.

**How it showed.** A `Lock` failed, and its client could not reach the cluster. The program resumed the session with a new client and got the lock. The old client returned, and its cleanup deleted the owner's key.

**Cause.** A candidate takes over only the cleanups of its own client. Sharing a session and a name with another mutex is outside the contract of `Mutex`; closing the old client ends its cleanup.

**Failed attempt.** In 857e3774 a candidate took over any cleanup of the process that had its key. A key identifies no cluster ([42.5](42.5-lock-cancels-cleanup-of-other-cluster.md)),
and the old client may never finish an owner's cleanup ([42.6](42.6-lock-waits-for-cleanup-of-other-client.md)). It did not cover wrapped KVs or other processes either.

**Test.** `TestCleanupSparesLockOfNewClientWithTheSameLease` in `tests/locks` is expected to fail.
