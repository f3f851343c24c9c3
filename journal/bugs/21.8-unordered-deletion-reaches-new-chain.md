# 21.8 A deletion in another order reaches the new chain

Status: fixed. Found by an independent model's check of the fix of [12.6](12.6-deletion-reaches-new-chain.md).

**Symptom.** Members adopted the tail during its deletion, and it lost 214 new entries. 225 keys were lost with the head.

**Cause.** Only the first 1,000 keys had to be unchanged, and the stores were compared every 5 minutes.

**Fix.** The first 20,000 must be, and the comparisons start 5 s after a boundary. A larger store can still be adopted too early, and then relies on them.

**Tests.** `TestBucketRejoinsOnlyAfterDeletionInAnotherOrder` in `internal/log/logstore/mirror`.
