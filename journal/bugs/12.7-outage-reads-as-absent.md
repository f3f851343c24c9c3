# 12.7 An outage of an earlier log store reads as missing entries

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A move dropped the recovery window and exited with 0, because the survivor of an earlier failover was unreachable for over 10 s.

**Cause.** Commands took such a chain for emptied, so that they would not wait forever for a lost zone.

**Fix.** Only a missing or foreign marker shows that entries are gone. After an outage of 10 s, reads and listings end with `retry.ErrUnreadable`, unless the operator accepts a gap.
The first fix returned an error that listings retried without end, so `status`, `verify`, `log` and `history` hung (21.3).

**Tests.** `TestCommandNeverTakesUnreachableEarlierChainForMissing` in `internal/log/logstore/mirror`; `TestScanOfUnreachableEarlierChainEndsWithError` in `internal/log/logstore`. Cases `operator/move-drops-window-in-log-store-outage` and `boundaries/move-drops-recovery-window`.
