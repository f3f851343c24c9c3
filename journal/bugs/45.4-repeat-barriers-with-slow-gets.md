# 45.4 With slow GETs, the barriers of repeated renewals cost leases

Status: fixed outside a backlog, by undoing that part of the work on [3.21](3.21-renewal-burst-outruns-cpu.md). Found by an independent model's check.

**Symptom.** The store's GETs take 2 s for 24 s, and its PUTs stay fast. The keep-alive channels of 300 leases of 10 s closed in 12 of 12 runs, against about 1 of 11 before.

**Cause.** The commands of the repeats had kept the tail check from expiring. That was [traced later](45.3-repeat-shortens-deadline.md#what-the-member-added), and empty commands now do so.

| Attempt | Runs in which over 100 channels closed, with TTLs of 7-15 s |
|---|---|
| A command once the barrier has taken as long as a commit | 4 of 6 |
| A command 250 ms after the first request's | 17 of 20 |
| Also no barrier for 30 s after one of 1.5 s | 7 of 16 |
| **A barrier only in a backlog of renewals** | 2 of 20 |
| Before the work on 3.21 | 7 of 19 |

The runs shared their cores, and the rows have different mixes of TTLs. The case is marginal for every build, as [1.30](1.30-slow-store.md) predicts.

**Fix.** Outside a backlog a repeat gets the next command, as in 0.4. In one, a command replaces a barrier that takes 0.5 s longer than a commit. A backlog with slow GETs was not run.

**Cost.** With commits of about 1 s, the barrier had saved leases of 5 s ([45.3](45.3-repeat-shortens-deadline.md)).

**Tests.** `TestRepeatedKeepAlivesShareOneLaterCommand` and `TestRepeatWhoseBarrierIsSlowerThanACommitGetsACommand` in `internal/api`. The tests of the barrier now assume a backlog.
