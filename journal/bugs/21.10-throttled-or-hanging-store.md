# 21.10 A store that throttles all reads, or never answers large PUTs, fails over late or never

Status: fixed for throttling, and open for large PUTs. Found by an independent model's check of the fix of [12.11](12.11-refusing-store-never-fails-over.md).

**Symptom.** With 503 for every GET of an entry, no failover followed. With no answer to PUTs of over 32 KiB, it took 27 s.

**Cause.** Throttling never counted as a failure. A large PUT fails only at its timeout: 15 s for the claim, and then 10 s for the tests.

**Fix.** A read that is throttled each time for 5 s has failed. None for the PUTs: a shorter timeout would take a slow link for a failed store.

**Tests.** `TestOnlyLastingThrottlingOfReadsFailsOver` in `internal/log/logstore/mirror`. `TestBucketThatIgnoresLargePutsFailsOverSoon` is expected to fail.
