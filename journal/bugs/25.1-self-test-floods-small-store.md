# 25.1 The repeated self-test floods a small store

Status: fixed. An independent model's check of the fix of [16.3](16.3-self-test-passes-by-chance.md) found it. No release had it.

**Symptom.** On a correct store that queues at 15-35 requests a second, `init` failed after 45-76 s. At 50 it also made the calls of a cluster on another prefix time out for 45 s.

**Cause.** All 23 further rounds ran at once, with up to 138 requests in flight. Their attempts timed out in the queue, and were repeated.

**Fix.** Three rounds run at a time, which is fewer requests than the first round has. On a store of 25 requests a second, `init` now passes in 19.5 s with 459 requests. That of 0.4 takes 2.8 s with 44.

**Test.** `TestRepeatedRoundsAddNoConcurrency`.
