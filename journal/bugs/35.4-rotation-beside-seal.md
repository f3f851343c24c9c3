# 35.4 `rotate-keys` beside the seal of a move succeeds, and the cluster keeps the old CA

Status: fixed. Found by an independent model's check. 0.4 has it too.

**Symptom.** Without authentication, a rotation that began at `sealing the source` exited with 0, and the target had the old CA, in 10 of 11 runs.

**Cause.** It replaced the CA in the source after the move had read it. Only `log-stores` looked for a move afterwards.

**Fix.** Each change of `cluster.json` ends with a read of `move.json`. A move reads the identity after its decision, so it has every change that found no decision.

**Cost.** One GET. After a move that was given up just before its seal, `rotate-keys` fails until `move.json` is deleted, and says so.

**Test.** `TestRotationFailsOnceAMoveIsDecided` in `internal/cluster`.
