# 11.9 `revert --undo` recreates a key that was created and deleted again

Status: fixed. Found by an independent model's check, and documented as a limit in 0.4.

**Cause.** The plan compared states, and an absent key has no revision. A resumed revert had the same fault: it created a key again that had been deleted after the first run.

**Fix.** If the plan creates keys, it reads the deletions after the undone revision: with a watch, or by a replay if they are compacted. The watch continues during the writes.

| Option | Result |
|---|---|
| `ListChanges` alone | A member that has just started would need a replay, and so the operator grant |
| Search the log for puts, without a state | A failed transaction would count as a change |
| Refuse if the history is compacted | The commonest undo, of a deletion, would work for only five minutes |
| A comparison on tombstones | Needs a change to apply, and compaction drops them |

**Cost.** Undoing a compacted deletion replays the log up to the present, not only up to that revision. A creation and deletion while the revert's transaction is in flight still goes unnoticed.

**Tests.** `TestUndoLeavesKeyThatWasCreatedAndDeletedAgain` in `tests/operator`, and `TestResumedRevertLeavesKeyThatWasDeletedSince` in `tests/undo`. Case `remaining/undo-recreates-key`.
