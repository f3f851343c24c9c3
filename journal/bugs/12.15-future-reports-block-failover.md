# 12.15 Reports with a future date block failovers

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** After `--store` had dated some reports an hour ahead, an outage of the tail stopped all calls.

**Cause.** A negative age counted as current, so reports of processes that had ended outvoted the members.

**Fix.** That of [12.10](12.10-slow-member-ends-mirror.md). Dates only select the reports to delete.

**Tests.** `TestReportsOfEarlierRoundsDoNotCount` in `internal/log/logstore/mirror`. Case `mirror/future-reports-block-failover`.
