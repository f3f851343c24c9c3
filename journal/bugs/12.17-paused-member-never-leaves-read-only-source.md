# 12.17 A paused member never leaves a read-only source

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A member was paused during a move, and the old prefix then became read-only. The member served nothing until the prefix was writable again.

**Cause.** A member reads a segment only under a pin, and the seal lay beyond its pins. It repeated the denied PUT without end.

**Fix.** While a member does not see the end of the log, it reads `move.json` every 2 s. If that exists, it looks for the seal as a start does, which needs no pin, and follows it.
It reads the rest of the log from the target. This covers any failure of writes, not only a denial.

**Tests.** `TestPausedMemberLeavesASourceThatRefusesItsPins` in `tests/faults`. Case `operator/paused-member-never-leaves-read-only-source`.
