# 12.19 No alert for a lifecycle rule of a log store

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** `tailrace_bucket_lifecycle_unsafe` stayed 0 with a rule that expires all entries.

**Cause.** Members checked only `--store`.

**Fix.** The hourly check covers the current log stores.

**Tests.** `TestExpiryRuleOfLogStoreIsReportedByServingMember` in `tests/operations`. Case `mirror/lifecycle-rule-on-log-stores`.
