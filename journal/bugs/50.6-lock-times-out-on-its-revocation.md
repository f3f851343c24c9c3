# 50.6 The Lock after a failed one times out while one member is paused

Status: fixed. Found by an independent model's check, on real processes.

**How it showed.** After a `Mutex.Lock` had timed out, the next one failed with `request timed out` after 1.2 s of its 60 s.

**Cause.** It first spends the earlier call's request ID, and takes `request ID was already used` as success. The retry policy reports any refusal as a timeout while a hedged copy has no answer.

**Fix.** The revocation, which is idempotent, is sent up to three times. The client avoids the paused member by then. That also works through a proxy.

**Rejected.** Taking that refusal as final for all writes. It also answers a copy whose twin has applied as another user, as when authentication is enabled between them.

**Cost.** In an outage, such a call without a deadline fails up to three times later.

**Test.** `TestLockAfterAFailedOneOutlastsATimeoutOfItsRevocation` in `tests/locks`.
