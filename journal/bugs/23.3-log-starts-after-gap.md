# 23.3 `log` omits the start of the recovery window, and exits with 0

Status: fixed. Found by an independent tester (a model) of the fixes to `move`. 0.4 has it too.

**Symptom.** With the oldest log store emptied, or after a move from such a cluster, `log KEY --since 1h` printed nothing. `status` of the move's target showed a whole window.

**Cause.** Both took the first listed object for the start of the log.

**Fix.** `log` fails after its output if the window lacks the entry below its selection. `status` names a gap with which the window begins; `verify` lists the later ones.

**Test.** `TestUnreachableEarlierLogStoreIsNoGap` in `tests/operations`.
