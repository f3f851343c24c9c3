# 38.2 A `Mutex`'s cleanup deletes the key of a new client with the same lease

Status: fixed within one process, unless the KV is wrapped. Found by an independent model's check, by reading, and shown on a real member.

**How it showed.** A `Lock` failed, and its client could not reach the cluster. The program resumed the session with a new client and got the lock. The old client returned, and its cleanup deleted the owner's key.

**Cause.** A candidate took over only the cleanups of its own client.

**Fix.** It takes over any of the process that has its key, whose lease ID identifies the session.

**What remains.** Two clients with wrapped KVs may be in different namespaces, and another process cannot be asked. Sharing a session and a name with another mutex stays outside the contract of `Mutex` there; closing the old client ends its cleanup.

**Test.** `TestCleanupSparesLockOfNewClientWithTheSameLease` in `tests/locks`.
