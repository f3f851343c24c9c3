# 45.1 A slow store made an idle member refuse grants

Status: fixed. Found by an independent model's check of the fixes of [3.21](3.21-renewal-burst-outruns-cpu.md), which had caused it, and [33.1](33.1-store-stall-throttles-grants.md).

**How it showed.** One member had 6,000 renewed leases and 200 grants a second. The store took 500-700 ms for 12 s. It refused 1,197-1,502 grants, the last about 12 s after the store was fast again.

**Cause.** Any backlog of renewals counted as saturated processors, unless it followed a write stall. The window of grants fell toward 1, and gained 10 slots a second.

**Fix.** That period starts, and is extended, only while the member measures a queue for its processors: input has waited over 10 ms, or apply over 200 ms, for a third of the last 5 s or so.
The exemption for stalls is gone. Any other backlog still halves the window, to 64 at least.

A throwaway build logged the candidate signals:

| Case | Mean input delay, ms | CPU of a member, cores | Greatest lag of apply, ms |
|---|---|---|---|
| This one | 0.5-0.9 | 0.1-0.6 | 0 |
| 33.1 | 0.5-0.8 | 0.2-0.4 | 0 |
| 3.21, three members on one core | 34-84 | 0.3 | 384, and mostly 0 |

So CPU use does not tell the cases apart, and the lag of apply alone misses most backlogs. The existing mean of the input delay was rejected on paper: a pause of 2 s keeps it above 10 ms for 20 s.

**Measurements.** The machine was shared, at load averages of 35-135. The case of 3.21 is `BenchmarkGrantBurst -leases 250000 -clients 250 -grant-ttl 15s` with the members on one core.

| Each run | Before | After |
|---|---|---|
| This case: failed grants | 1,370, 1,476 | 0, 0, and 0 with three members |
| 33.1: failed grants | 0 | 0 |
| 3.21: closed channels | 0, 0, 0 | 0, 0, 1 |
| 3.21: granted, thousands | 62, 83, 72 | 88, 85, 80 |
| 3.21: slowest first response, s | 3.8, 5.1, 3.2 | 5.1, 3.0, 5.5 |

In the last run a test suite shared the clients' cores, and the members logged the signal: it was set in all 577 samples with a backlog.

**Cost.** Saturation counts only after 2 s. If the processors of the clients or the store are the limit, the window stays at 64 or more, as before the period existed.

**Tests.** `TestSlowStoreLimitsGrantsOnlyWhileItsBacklogLasts` in `internal/api`, and `TestOnlyALastingQueueCountsAsSaturatedProcessors` in `internal/api/admission`.
