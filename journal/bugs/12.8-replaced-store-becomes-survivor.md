# 12.8 A replaced log store becomes the survivor

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** After `log-stores`, a 3 s outage of the store that stayed made the replaced one the survivor. Its documented deletion dropped the recovery window, although the other store had all 1,023 entries.

**Cause.** A register discarded the other bucket for the whole chain, also for the entries that both had.

**Fix.** The register records the committed position of its proposer, and commands read the entries below it in either bucket. If a failover before the boundary leaves entries only in a replaced store, `status` says to keep it.

**Tests.** `TestCommandReadsEntriesBeforeFailoverFromEitherBucket` in `internal/log/logstore/mirror`. Case `reuse/replaced-store-becomes-survivor`.
