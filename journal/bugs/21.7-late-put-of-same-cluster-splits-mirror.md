# 21.7 A late PUT of the same cluster splits the mirror after a move back

Status: fixed. Found by an independent model's check of the fix of [12.5](12.5-stray-splits-mirror.md).

**Symptom.** The head never got an entry that a read had committed from the tail. 22 of 50 keys were lost with the tail and the members.

**Cause.** A reader recognised a stray only by its cluster ID.

**Fix.** It also compares the header that its probe of the head returns. The stray still passes if the head has not answered that probe, because waiting for it would let a failing head delay every read.
Since the fix of [12.20](12.20-late-seal-after-move-back.md), a move back leaves no position vacant that such a PUT can have, unless its source was full.

**Tests.** `TestStrayInTailIsDecidedOnlyIfNoFailoverCanChangeIt` in `internal/log/logstore/mirror`.
