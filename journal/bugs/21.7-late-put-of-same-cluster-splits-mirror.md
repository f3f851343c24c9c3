# 21.7 A late PUT of the same cluster splits the mirror after a move back

Status: fixed. Found by an independent model's check of the fix of [12.5](12.5-stray-splits-mirror.md).

**Symptom.** The head never got an entry that a read had committed from the tail. 22 of 50 keys were lost with the tail and the members.

**Cause.** A reader recognised a stray only by its cluster ID.

**Fix.** It also compares the header that its probe of the head returns. The stray still passes if the head has not answered that probe.

**Tests.** `TestStrayInTailIsDecidedOnlyIfNoFailoverCanChangeIt` in `internal/log/logstore/mirror`.
