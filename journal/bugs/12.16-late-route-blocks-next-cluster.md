# 12.16 A late route or register stops the prefix's next cluster

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** No member of the next cluster served. A member that had missed a move away and back also stopped at the later routes (21.4).

**Cause.** Neither object named its log, and both are create-only.

**Fix.** Both name the ID of the initial chain's head. If the key holds another log's object, all processes use the key with that ID appended. An object of release 0.4 names no log, so its late PUT still has the old effect.

**Tests.** `TestLateRouteAndRegisterOfAnotherLogAreIgnored` in `internal/log/logstore/mirror`. Cases `reuse/late-*`.
