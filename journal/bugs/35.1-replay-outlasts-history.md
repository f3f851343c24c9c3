# 35.1 `revert` never finishes if a replay outlasts the history

Status: fixed. Found by an independent model's check. A regression of the fix of [11.9](11.9-undo-recreates-key.md).

**Symptom.** With 150 MB, `--history-retention 5s` and a light writer, the undo of a compacted deletion still replayed after 110 s. Without later compactions it took 25 s, and with 0.4 11 s. By arithmetic, the defaults do the same at 20 GB.

**Cause.** After a replay, the watch of deletions began at the revision from before that replay. If that was compacted by then, another replay followed.

**Fix.** The watch starts at the present and runs beside the replay. Keeping one replayed state open was rejected: the replay may run on a member.

**Test.** `TestRevertFinishesAlthoughEachReplayOutlastsTheHistory` in `tests/undo`.
