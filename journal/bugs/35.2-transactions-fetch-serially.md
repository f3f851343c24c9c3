# 35.2 Most transactions still fetch their values one at a time

Status: fixed. Found by an independent model's check of the fix of [25.3](25.3-reads-of-write-fetch-serially.md). Release 0.4 has it too.

**Symptom.** On a downloading member, 120 reads in one transaction took 5.3-6.7 s instead of 0.5: without a put, with prefixes, or with values of 64 KiB.

**Cause.** Only a Range, and the single keys of a write up to 2 MiB, were fetched ahead.

**Fix.** Every execution of a client's transaction on a view first starts the fetches of its operations, for up to 256 keys and 32 MiB. A read-only transaction whose branch depends on a value or a range still fetches its ranges in turn.

**Tests.** `TestReadOnlyTxnFetchesItsValuesInParallel` and `TestRangesOfWriteFetchTheirValuesInParallel` in `tests/recovery`.
