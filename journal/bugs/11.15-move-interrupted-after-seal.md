# 11.15 A move that is interrupted after its seal leaves the cluster down

Status: partly fixed. It was a documented limit of 0.4.

**Cause.** Only the command copies the last entries and activates the target.

**Fix.** From the seal to the activation, the command defers `SIGINT`, `SIGTERM` and `SIGHUP`.

**Open.** After `SIGKILL`, or the loss of the command's host or network, the cluster serves nothing until the command is repeated. Nothing is lost.
Members could finish the move, but each would need the whole copier, and would have to reach the source and the target with one set of endpoints. That was not tried.

**Tests.** `TestSignalAfterSealLetsMoveFinish` in `tests/operations`. The expected failure is `TestMembersFinishMoveThatIsKilledAfterSeal`.

## An attempt that was undone

In f00aed4a, a member that had waited 10-20 s for the activation ran the command's remaining steps itself. The protocol allows concurrent commands, and the test passed. An independent model's check found:

| ID | Trigger | Effect |
|---|---|---|
| 44.2 (P1) | An operator deletes leftover seals in the target, as the error of [37.2](37.2-sealed-move-into-leftover-seals.md) advises | A member activates the target midway, and the rest of the deletion removes 34-35 acknowledged entries (3 of 3 runs) |
| 44.3 (P2) | A healthy cut-over takes over 10 s | Every member uploads the same entries: 128 s and 817 MB with seven members, against 28 s |

Waiting while the target's log grows would cure the second. The first remains for any deletion in the target, because nothing tells a member that an operator is at work there. An outage that one command ends is the lesser fault.
