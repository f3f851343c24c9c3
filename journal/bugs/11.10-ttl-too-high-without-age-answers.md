# 11.10 `LeaseTimeToLive` is too high after repeated crashes without answers

Status: fixed, unless the store's date also steps back. It was a suspicion in the project's records, and showed on simulated time.

**How it shows.** One member crashes every 40 s, and the renewer's answers to its [age queries](../lease-failover.md#leasetimetolive) never arrive. After five starts it reports 5 s more than a lease of 1,000 s has left.

**Cause.** A new member's first tick omits the time before its start, and restarts the renewer's interval. The lease clock so falls behind the renewer's timer by more than the fallback allows.

**Fix.** Without an answer, and while another member is live, the age is the greater of the lease clock's bound and the time since the renewal's date. The date can only lower the result.

**Cost.** After a restart of all members of a larger cluster, the result also counts their downtime, as it already counted an outage of the store. The lease lasts as long as before.

| Option | Why not |
|---|---|
| The renewer adds the lost time to its next tick | A lease that started at the tick between would gain it too, and expire early. |
| A new member does not tick while another is live and has not answered | When all members restart together, none answers, so a crash loop would log no time and expire no lease. |
| Report 0 without an answer | After a restart of all members, no lease would have a TTL until its renewal. |
| The renewer waits until the lease clock's bound has passed too | One member's crash loop would multiply every TTL. |

**Tests.** `TestLeaseClockBoundsTheRemainingTimeWithoutAnswers` in `internal/replica/lease`. `TestRemainingTimeIsALowerBoundWithoutAnswersAfterADateStep` is expected to fail.
