# 12.7 A move during an outage of a log store drops the recovery window

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** The only log store of an earlier chain was unreachable for over 10 s. `move` exited with 0, and revisions of that time could be restored only from the source.

**Cause.** A command took the entries of an unreachable chain for missing, and the move only warned of a gap below a checkpoint.

**Fix.** Only a missing or foreign marker shows that entries are gone. Otherwise a read fails after 10 s, and so does the move, before it has written anything. `--accept-gap` moves without them, for a zone that never returns.
`verify` checks the rest and then fails. `status` names the log store. `log` and `restore` of the newest state do not read it.

**Tests.** `TestUnreachableEarlierLogStoreIsNoGap` in `tests/operations`. Cases `operator/move-drops-window-in-log-store-outage` and `boundaries/move-drops-recovery-window`.
