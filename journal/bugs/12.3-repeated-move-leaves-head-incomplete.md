# 12.3 A repeated move leaves the head without the log

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A move was abandoned, its target deleted, and the move repeated with the same tail. `status` said "mirrored", but the loss of the tail and the members lost all 320 keys.

**Cause.** As in [12.2](12.2-move-back-into-used-log-stores.md), and the repeated command listed only the tail. A failover during the copy could also leave one store incomplete.

**Fix.** The log stores of an abandoned move are refused until they are deleted. Before the seal the command writes each log store directly, and waits for one that fails.
A repeated command lists each store, and compares the bytes of the last step, at which the earlier command may have failed.

**Cost.** A repeated command copies up to 4,160 entries or 294 MiB again.

**Tests.** `TestAbandonedMoveLeavesNoLogStoreToAdopt`, `TestRepeatedMoveComparesEachLogStore` and `TestOutageDuringCopyLeavesBothLogStoresComplete` in `tests/operations`.
Case `reuse/repeated-move-leaves-new-head-empty`. The setup of `reuse/repeated-move-trusts-incomplete-head` needs a copy that goes on without the head, which no longer happens.
