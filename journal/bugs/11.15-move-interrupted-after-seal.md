# 11.15 A move that is interrupted after its seal leaves the cluster down

Status: partly fixed. It was a documented limit of 0.4.

**Cause.** Only the command copies the last entries and activates the target.

**Fix.** From the seal to the activation, the command defers `SIGINT`, `SIGTERM` and `SIGHUP`.

**Open.** After `SIGKILL`, or the loss of the command's host or network, the cluster serves nothing until the command is repeated. Nothing is lost.
Members could finish the move, but each would need the whole copier, and would have to reach the source and the target with one set of endpoints. That was not tried.

**Tests.** `TestSignalAfterSealLetsMoveFinish` in `tests/operations`. The expected failure is `TestMembersFinishMoveThatIsKilledAfterSeal`.
