# 45.3 The answer to a repeated renewal moves the client's deadline forward

Status: the regression and the member's own delays are fixed; commits beyond [the boundary](#the-boundary) still close channels. Found by an independent model's check, which also proposed the fix. Made worse by the work on [3.21](3.21-renewal-burst-outruns-cpu.md).

**Symptom.** With three members and a store at 700-1,100 ms for 24 s, renewed leases of 5 s expired in 13 of 18 runs, against 4 of 14 before that work.

**Cause.** A repeat is answered after its barrier, but its TTL counted from the proposal of the first request. The responses read 4, 3, 3, and `clientv3` takes its deadline from the last.

**Fix.** It counts from the restart of the renewer's timer. The checker lost no lease in nine runs with that change.
Since the fix of [45.4](45.4-repeat-barriers-with-slow-gets.md), only a backlog uses that barrier, so the older rate should have returned: channels closed in 1 of 4 runs.

**Limit.** The other members keep the lease that long only through their failover period. The renewer checks the renewal's age against its own, so all members need one that covers a commit.

**Test.** `TestRepeatCountsItsTTLFromItsOwnAnswer` in `internal/api`.

## What the member added

An interceptor in the clients timed each first request, and a relay logged the store's requests. There were three causes.

| Cause | Evidence | Fix |
|---|---|---|
| Responses are in order, and a repeat got its command only after the previous one. Another lease's request behind it waited for two commits, and its TTL fell by as much. | With GETs of 2 s, the median request took 3.2 s, and a commit 2.1 s | On a log with commits of 0.5 s, an empty command is the repeats' barrier, at once. Their TTL counts from its proposal. |
| A stall of 1 s in which any entry was applied ended the streams as bypassed, also on a single member. That discarded their renewals. | 6 of the first 16 runs ended streams, most at the start of the slowdown | The stall must also be twice the last renewal's latency. |
| With GETs of 2 s, the first write after a pause of 1 s fills the position that the polls in flight were to find vacant. Its own result waits 2 s for the identity check, so [the tail check](1.30-slow-store.md) expires. | A scan began 0.8 s after such a PUT, and writes stopped for over 5 s. With 4 leases, whose log has pauses, the old build closed all channels in 4 of 6 runs | For 10 s after a renewal of 1.4 s, the member proposes an empty command whenever it has proposed no renewal for 0.4 s. |

Closed channels of 300, unless noted, after 24 s of the fault. The builds ran side by side on shared cores, at load averages of 190-270.

| Store | Members | TTL, s | Before | After |
|---|---|---|---|---|
| 0.9-1.3 s | 3 | 5 | 86, 74, 0 | 0, 0, 0 |
| 1.0-1.4 s | 1 | 5 | 74, 106, 104 | 0, 0, 0 |
| 0.9-1.3 s; 3,000 leases of 600 clients | 3 | 7 | 3,000 | 0 |
| 1.8-2.2 s | 3 | 10 | 0, 0, 81 | 0, 0, 0 |
| 2.4-2.6 s; 4 leases | 3 | 20 | 0, 3, 2 | 3, 0, 0 |
| GETs of 2 s | 3 | 10 | 29, 0, 0 | 0, 0, 0 |
| GETs of 2 s | 1 | 7 | 58, 172, 143 | 0, 0, 0 |

**An independent model's check did not repeat the first row.** With three members at 0.9-1.4 s, channels closed in 15 of 18 runs before (62 on average), in 22 of 41 after (21), and in 30 of 42 with the fix of
[55.1](55.1-stale-latency-delays-failover.md) (35; side by side, 15 of 24 against 14 of 24). At 0.7-1.1 s both builds closed some in 4 of 22 runs. One member, and GETs of 2 s, passed all of its 8 runs.
It also showed that the late expiries under **Cost** occur without this fix.

| Attempt | Result |
|---|---|
| Count the TTL from the newest vacancy, which is safe | Responses of 3 s became rarer, but channels closed in 5 of 9 runs |
| Count it from the member's own apply | 3 of 9 runs. It is also unsafe: another member may have renewed the lease since, and count from then |
| The first attempt and the second fix | 4 of 4 runs at 0.9-1.4 s |
| Those and the first fix, without the third | 0 of 8 runs at 0.9-1.4 s, but all 300 closed in 6 of 8 with slow GETs. The old delays had spread the renewals, and so kept the log busy |
| Let the 200 to a claim renew the tail check before its confirmation | No gain, because `CreateEntry` itself waits for the identity check. Changing that is the way to fix the third cause for clients without leases |

**Cost.** A member sends up to 25 empty commands after a renewal of 1.4 s, and one for each read of repeats on a slow log. Those count toward a backlog, in which read barriers replace them.
A member whose last renewal took over 0.5 s sends its clients away later, at 2.5 s at most.
With 100 streams that repeat every 50 ms on a store at 150-700 ms and starved processors, abandoned leases expired up to 60 s late instead of 20 s, as under a lag mark, in 3 of 3 runs against 0 of 3. Six runs with other writes and one with less load showed no difference.

## The boundary

After a response with the TTL R, `clientv3` sends its next request within R/3 + 0.5 s, and closes the channel 0-1 s after R. A response needs a commit, of L seconds, and R is the TTL less L - 0.4 s, rounded down.
So the channel stays open if L < 2R/3 - 0.5 s, and the first response needs L < 5 s. The last two columns are from `clientv3` on simulated time with 20 leases, in steps of 0.1 s.

| TTL, s | Always open below, s | First closed before, s | First closed after, s |
|---|---|---|---|
| 5 | 1.5 | 1.2 | 2.0 |
| 7 | 2.4 | 1.4 | 2.7 |
| 10 | 3.5 | 2.2 | 4.0 |
| 15 | 5 | 2.7 | 5.0 |

Reporting the whole TTL would move the first row to 2.8 s, but could promise time that the lease does not have. Beyond that no server can keep the channel without answering from a guess.
On the real store a commit took 1.1-1.2 times the mean request at the median, and up to 2.3 times. From about 2.4 s for a request, [1.30](1.30-slow-store.md) stops the commits.

**Tests.** In `internal/api`: `TestStockClientKeepsItsChannelsOnASlowLog`, `TestRepeatOnASlowLogIsAnsweredAfterOneCommit`, `TestStallOfAUsualCommitIsNoReasonToMove` and `TestOnlyASlowLogIsProbedAfterARenewal`.
`TestStockClientKeepsItsChannelsWhileCommitsTakeHalfOfTheTTL` is expected to fail.
