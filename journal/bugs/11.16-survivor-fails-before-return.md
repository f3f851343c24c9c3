# 11.16 The survivor fails before the mirror has returned

Status: open. Found by an independent model's check of the mirrored log.

**Symptom.** The cluster serves nothing, although the other log store works.

**Cause.** Only the survivor has the entries since the failover, and only it can show that there are no more.

**Fix.** None. Continuing in the other store would need a fence in the unreachable one, or a check of `--store` after every write, which is the latency that log stores avoid.
The entries from before the failover now stay readable for commands ([12.8](12.8-replaced-store-becomes-survivor.md)).

A second reading found no way either. A member that still reaches the survivor acknowledges each write after checking only that store, so any continuation elsewhere can lose those writes.
Copying the survivor's entries to the returned store would not help: it cannot show that they are all. A lease on the survivor would let a clock decide safety.

**Tests.** `TestLogContinuesAfterSurvivorFails` in `internal/log/logstore/mirror` is expected to fail.
