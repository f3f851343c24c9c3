# 35.2 Most transactions still fetch their values one at a time

Status: fixed. Found by an independent model's check of the fix of [25.3](25.3-reads-of-write-fetch-serially.md). Release 0.4 has it too.

**Symptom.** On a downloading member, 120 reads in one transaction took 5.3-6.7 s instead of 0.5: without a put, with prefixes, or with values of 64 KiB.

**Cause.** Only a Range, and the single keys of a write up to 2 MiB, were fetched ahead.

**Fix.** Every execution of a client's transaction on a view fetches ahead for its next operations, [by 1 MiB](39.4-transaction-floods-fetches.md). The checker's shapes then take 0.2-1.1 s. The value comparisons of a read-only transaction still fetch in turn.

**Tests.** `TestReadOnlyTxnFetchesItsValuesInParallel` and `TestRangesOfWriteFetchTheirValuesInParallel` in `tests/recovery`.
