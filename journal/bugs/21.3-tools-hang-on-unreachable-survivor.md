# 21.3 Commands never end while a former survivor is unreachable

Status: fixed. Found by an independent model's check of the fix of [12.7](12.7-outage-reads-as-absent.md).

**Symptom.** `status`, `verify`, `log` and `history` printed nothing for 60-120 s. That fix caused it.

**Cause.** Listings repeated the new error without end, and reads for two minutes.

**Fix.** After 10 s the error ends the retries, and names the store. `status` does without those entries.

**Tests.** `TestScanOfUnreachableEarlierChainEndsWithError` in `internal/log/logstore`.
