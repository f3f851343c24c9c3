# 25.2 A damaged header makes the damaged store the survivor

Status: fixed. Found by an independent model's check of the fix of [21.7](21.7-late-put-of-same-cluster-splits-mirror.md).

**Symptom.** After one flipped bit in the tail, a new member gave up the intact head. Once the damaged copy was deleted, `restore` failed. That fix caused it.

**Cause.** Any difference from the head counted as a stray.

**Fix.** A stray needs a valid checksum.

**Tests.** `TestDamagedObjectInTailIsNoStray` in `internal/log/logstore/mirror`.
