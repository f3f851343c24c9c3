# 12.5 A write of an earlier cluster splits the next mirror

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A restarted or paused member, or a late PUT, left an entry in a tail that another cluster used. After a failover to the head, that cluster showed 12 of 720 puts at other revisions.

**Cause.** A read repaired the tail before any check of its marker. The next cluster took the stray for an empty entry, and left another entry at that position in the head.

**Fix.** Each mutation follows a check of the marker that is at most 1.5 s old, and a copy follows a new one. That cannot stop a request on its way, so the receiver defends itself too.
A winner whose copy is refused compares the bytes. A reader compares the header that its probe of the head returns. If the head is vacant it gets the stray, and otherwise the tail becomes the survivor first.
The first fix recognised a stray only by its cluster ID, and missed a late PUT of the same cluster after a move away and back (21.7). Such a stray still passes if the head does not answer the reader's probe.
The second took a damaged header for a stray, and gave up the intact head (25.2). A stray now needs a valid checksum (`TestDamagedObjectInTailIsNoStray`).

**Tests.** `TestNoMutationReachesAnotherClustersBucket`, `TestStrayInTailIsDecidedOnlyIfNoFailoverCanChangeIt` and `TestCollectorThatPausesDuringItsCheckDeletesNothing` in `internal/log/logstore/mirror`; `model/mirror.pml` with `STRAY`. Cases `reuse/restart-*`, `reuse/stray-in-tail-splits-mirror` and `reuse/paused-member-splits-next-mirror`.
