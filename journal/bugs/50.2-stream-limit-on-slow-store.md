# 50.2 One client with many leases outruns its stream's limit on a slow store

Status: fixed, up to the connection's budget and 32,768 renewals in flight. Found by an independent model's check.

**How it showed.** One `clientv3` renewed 12,000-15,000 leases of 10 s while the store took 500-900 ms. It closed thousands of channels, while its member was nearly idle.

**Cause.** A stream was not read beyond 4,096 unanswered renewals, so it renewed that many in each commit. Repeats that waited unread each needed another command.

**Fix.** While commits take 0.5 s and apply keeps up, a stream at its limits extends them by 1,024 renewals and 8,192 requests at a time. Each extension charges 1.1 MiB, an estimate, to the connection's account for streams until it is unused.
On a fast log, or behind apply, more renewals in flight would only delay other writes, so the limits stay.

| Closed channels, each run; members with 1 GiB | Before | After |
|---|---|---|
| 15,000 leases | 1,035, 1,993 | 0, 0, 0 |
| The same through the proxy | | 0 |
| 30,000 leases | | 0 |

The later build also has the fixes of [45.3](45.3-repeat-shortens-deadline.md).

**Cost.** While the extensions fill a connection's share, its new watches are refused. A connection whose watches fill it gets no extension.

**Test.** `TestStreamHasAsManyRenewalsInASlowLogAsItsBudgetAllows` in `internal/api`.

**Saturated processors.** `BenchmarkGrantBurst -leases 250000 -clients 250 -grant-ttl 15s`, with the members on one shared core, closed no channel in four runs of either build. It granted 31, 78, 48 and 73 thousand leases before, and 29, 48, 59 and 70 thousand after.
