# 23.4 `revert` trusts a watch that lags

Status: fixed. Found by an independent model's check of the fix of [11.9](11.9-undo-recreates-key.md).

**Symptom.** During a split revert, the member with the watch of deletions lost the store and its peers. A key that was created and deleted through another member was recreated 22 s later, with status 0.

**Cause.** The writer took the absence of an event as proof, without knowing how far the watch had come.

**Fix.** Before each transaction that creates keys, it reads the current revision and waits for the watch to reach it. The watch ends on a member without the store, and is opened again. That costs one more round trip for each such transaction.

**Test.** `TestRevertWaitsForItsWatchOfDeletions` in `tests/undo`. `TestDelayedAttemptOfRevertHasNoEffect` now selects the transaction by its method, because that read precedes it.
