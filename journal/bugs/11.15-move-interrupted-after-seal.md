# 11.15 A move that is interrupted after its seal leaves the cluster down

Status: fixed for members that can follow the move. It was a documented limit of 0.4.

**Cause.** Only the command copied the last entries and activated the target.

**Fix.** From the seal to the activation, the command defers `SIGINT`, `SIGTERM` and `SIGHUP`.
After `SIGKILL`, or the loss of its host, a member that has waited for 10-20 s runs the command's remaining steps itself, and ends them once anyone has activated the target.

The first argument against that was that a member would need the whole copier, and would have to reach both prefixes with one set of endpoints.
But a member that waits for the activation has read the seal and the move's reservation already, and the protocol has always allowed concurrent commands.
A member never begins a move, reserves a prefix or chooses log stores. It only acts on a seal, which cannot be undone.

**Cost.** `member` imports `ops/move`. Members may join a cut-over that takes over 10 s, and then copy the same objects.

**Limits.** If no member can follow, or none may write in the source, the command must still be repeated. Like that repetition, a member trusts the copies from before the seal.
So it would activate a target whose deletion an operator has begun after the seal, and not with `reservation.json`.

**Tests.** `TestSignalAfterSealLetsMoveFinish` and `TestMembersFinishMoveThatIsKilledAfterSeal` in `tests/operations`.
