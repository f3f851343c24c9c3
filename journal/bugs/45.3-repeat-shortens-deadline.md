# 45.3 The answer to a repeated renewal moves the client's deadline forward

Status: the regression is fixed; the losses that 0.4 also has are open, without an expected-failure test. Found by an independent model's check, which also proposed the fix. Made worse by the work on [3.21](3.21-renewal-burst-outruns-cpu.md).

**Symptom.** With three members and a store at 700-1,100 ms for 24 s, renewed leases of 5 s expired in 13 of 18 runs, against 4 of 14 before that work.

**Cause.** A repeat is answered after its barrier, but its TTL counted from the proposal of the first request. The responses read 4, 3, 3, and `clientv3` takes its deadline from the last.

**Fix.** It counts from the restart of the renewer's timer. The checker lost no lease in nine runs with that change.
Since the fix of [45.4](45.4-repeat-barriers-with-slow-gets.md), only a backlog uses that barrier, so the older rate should have returned: channels closed in 1 of 4 runs.

**Limit.** The other members keep the lease that long only through their failover period. The renewer checks the renewal's age against its own, so all members need one that covers a commit.

**Test.** `TestRepeatCountsItsTTLFromItsOwnAnswer` in `internal/api`.
