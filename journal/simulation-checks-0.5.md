# False violations and restored checks of the simulation

## Seeds in which the simulation was wrong

Each was traced, and is in `TestSeedsOfFalseViolations`. The seeds of date jumps restart members, also in the lease scenarios that otherwise have no restart. Of 150 such seeds, 9 still failed after the first correction below.

| Seed | Report | Cause | Correction |
|---|---|---|---|
| 8000000102, 8000000142 | A late expiry | The renewer had restarted, so the failover and reconnect periods applied | Such a lease has the documented bound, from the time at which a member serves. Every other keeps the tight one. |
| 8000000335 | A TTL that is too low | The member had restarted after the renewal | It is checked for the renewals since it serves |
| 8000000646 | The same | After 10 s of refused writes, the member had replayed the missed entries, but its reads still timed out | A replay lasts until the member reports the store as reachable |
| 8000001364 | A renewed lease has expired | The grant was refused for the date of its request ID, and the client took that for a success | The client repeats it |
| 7206468 | An expiry within the reconnect period | The timers ran from 2.1 s, while a pending raise kept the member from serving until 4.5 s. A real member stops them until it serves. | The simulated process calls `SetAcceptsRenewals` too. The checker is unchanged. |
| 20000500869 | The mirror does not return | A late copy of another cluster's stray entry landed in an emptied bucket. Members refuse that bucket, and ask the operator to empty it. | The simulation removes exactly that object |
| 20007402609 | A PUT to another cluster's bucket | A paused process that its member had replaced resumed 0.3 s after the reuse. The checker took it for one that had started since. | It has the 10 s of every process that ran before the reuse |
| 20007402016 | A lease never expires | The survivor was emptied 3 ms before its register was stored, so the cluster had stopped | That waives this check, as it does the others of progress |
| 8007200732 (before these changes shifted its draws; not in the test) | A renewed lease has expired | The client's only member refused writes, restarted and refused them again, for 22 s in all. That exceeds the failover period, a stated limit. | Permitted only after a restart of that member, and a TTL and a failover period without a response |

**Seeds 8000001620 and 8007200678 still fail.** The store refuses writes for 12 s and 9 s. A member without peer links then counts as isolated, although the store answers GETs, and gives its own leases the reconnect period. The expiry is late, never early. The first was 1 of 200 lease scenarios with date jumps.

**Seed 8007400174 still fails,** as a TTL that is too high. A lease of 12 s is granted 0.7 s before the store refuses all writes for 15 s, and a member restarts meanwhile. That member lists no other yet, falls back on the lease clock, and reports 4 s.
The checker counts the outage against the lease. By reading, no member's timer does, so the answer is still a lower bound. The simulation also omits `WaitForAge`, in which a real member would list the others again. The checker was not changed.

An independent model's trace confirmed that: the lease outlived the answer by over 20 s.

That check reviewed the corrections, and found none that hides a fault of safety. The exemption for low TTLs is slightly wider, and the test of deep buffers is weaker: 5 of 16 seeds miss its 5 s.

## Restored checks

| Check | Now |
|---|---|
| GETs of a log store | The same budget as the main bucket, instead of twice that. None of 650 mirrored seeds exceeded it; 500 of them had the lowest PUT budget. |
| Probes of a log store | They were not counted. In the budget of the entries, 1 of those seeds exceeded it by one request, because members do not pace them with it. They have their own limit for each replica. Its first value omitted the probes of a late write, and failed seed 20007401558. |
| `ErrFarBehind` | It requires that the replica was at least 1,024 positions behind |
| `TestEventsAreBoundedAndChangeNoResult` | A gap in each seed, at a second limit |
| `TestThrottlingSeldomExpiresTailCheck` | The first limit on its first seed, and one on every seed, beside the mean |
| `TestOneProberSpendsTheBudgetAndOthersKeepSamples` | A warm-up of 3 s |
| `TestRefusedWritesAreRepeatedWithinABudget` | 5 s for the median of seven trials. One trial in 400 took 5.02 s, because the backoffs are random. |
| The contract's `MissingBucket` | The client that has seen the bucket missing must find it too |
| The pacing of grants | `TestBacklogOfRenewalsOnSaturatedProcessorsLimitsTheGrants` uses real renewals, and the real detector of saturation |
| `BenchmarkGrantBurst` | It reports the grants that time out |
