# 24.1 Leases expired while their renewals waited unread on an older stream

Status: fixed, which has opened 11.23 again. Found by an independent model's check of an attempt at [11.23](11.23-renewal-flood-delays-expiry.md).

**How it showed.** A stock client renewed 60,000 leases on a store of 600-1,200 ms, and added 20 of 5 s. All 20 expired if they were granted on another connection, which release 0.4 had covered. They also did so after one `KeepAliveOnce`, as in 0.4.

**Cause.** That attempt confined an unread stream to the leases that it had renewed, those granted on its connection, and older ones.

**Fix.** It concerns every lease that no stream has renewed, and every lease whose stream has ended while its connection is open.

**Limit.** A client that has renewed a lease and then closed its connection counts as exited, as in 0.4. If it has passed the lease on to an older stream with a backlog, the lease has only its TTL.

Only reading the requests would tell a waiting lease from an abandoned one. These were considered, and not built:

| Option | Why not |
|---|---|
| Read ahead into a queue of IDs | Flow control is what slows the repeats of `clientv3`. A deeper queue would delay each new lease for longer than the failover period. |
| Merge the repeats in that queue | It reorders the responses, and the Go client and the proxy match them by order. |
| Hold a renewal for each lease of the stream, and propose 4,096 at a time | It needs a budget for about 20 MB on each such stream. It is the next thing to try. |

**Test.** `TestUnreadStreamMayHoldTheRenewalOfALeaseWithoutAStream` in `internal/replica/lease`.
