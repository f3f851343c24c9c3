# 12.2 A move back into the former log stores loses writes

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A mirrored cluster moved away and, within 63 entries, back with its first flags. The command exited with 0, the target lacked 30 of 50 keys, and no member started.

**Cause.** A marker with the cluster's ID and URL made a log store count as this move's. The listing then took the first move's seals for copied entries.

**Fix.** A marker names the move that wrote it, and a move adopts no other. `log-stores` had the same mistake: it now adopts only a store of this incarnation. The preview checks this too.
[The decision](../move-ownership.md) has the options.

**Tests.** `TestMoveThereAndBack` in `tests/operations`. Cases `operator/move-back-reuses-sealed-log-stores` and `mirror/move-back-into-used-log-stores`.
