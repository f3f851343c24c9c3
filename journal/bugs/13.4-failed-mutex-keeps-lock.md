# 13.4 A failed `client.Mutex.Lock` keeps the lock

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** After a failed `Lock` and an `Unlock`, the session still owned the lock: under `namespace` without a fault, or when its member was killed.
In a store outage, a timeout of 2 s returned after 41 s.

**Cause.** The cleanup read the key, found none and forgot it, while the write that creates it was still in flight. With a wrapped `KV` that write came from
`concurrency.Election`, which gives it no request ID, and whose own cleanup has no deadline. A re-entrant call that timed out could also create the key again after `Unlock`.

**Fix.** Every write that can create the key has a request ID that the candidate knows. A release first spends each unsettled ID on a write without an effect, and only then reads.
A failed call returns when its context ends, and the cleanup goes on in the background until it succeeds.

| Question | Option | Result |
|---|---|---|
| How does the candidate learn the IDs of a Campaign's attempts? | Put one ID in the metadata | Wrong: `clientv3` repeats a call after a token error, and two attempts would share a put |
| | Send the call under a request ID | Only one write can then create the key, but the hand-off takes a further round trip |
| | **Per-call credentials** | They run for each attempt, below every interceptor |
| Who owns a background cleanup? | The `Mutex` | Two owners: a retry loop that makes a new `Mutex` would have its key deleted |
| | **The process, by key** | The next call for that session and name takes it over |

**Remainder.** A single proxy that fails over chooses the IDs of its further attempts itself. If that second member is also killed while its put is in flight, and the put commits after the cleanup's write and read, the key stays. That is bug 9.9.

**Tests.** `TestLateCreationOfFailedLockLeavesNoOwner` and `TestFailedLockReturnsWithItsContextAndRemovesItsKeyLater` in `tests/locks`.
`TestMutexSurvivesLostAndLateCalls` now expects the late `TryLock` to be refused, where it expected a stored response.
Cases `connectors/namespaced-mutex-*`, `records/namespaced-mutex-*` and `records/client-mutex-killed-member-keeps-lock`.
