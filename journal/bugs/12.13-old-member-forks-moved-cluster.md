# 12.13 A member of 0.3 forks a moved cluster

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A member that was rolled back to 0.3, at the position of the last seal, served and acknowledged writes in the old prefix. A `rotate-keys` through 0.3 dropped the move's origin.

**Cause.** The seals are a finite run, and 0.3 ignores `move.json`.

**Fix.** `move` begins no move below feature version 5, which 0.3 cannot apply. It always finishes one that is sealed.
The version comes from the initial settings or any member's record. Records can be 30 s old, so the command otherwise replays the log, unless a record exists and the checkpoint exceeds 256 MiB.

**Cost.** An upgrade must be finished before a move. A cluster that 0.4 has moved at version 4 stays exposed until its version is raised.

**Tests.** `TestMoveNeedsFeatureVersion5` and `TestSealedMoveFinishesAtFeatureVersion4` in `tests/operations`.
The setups of `operator/rollback-at-last-seal-forks-cluster` and `operator/old-member-rotation-drops-move-origin` are now refused.
