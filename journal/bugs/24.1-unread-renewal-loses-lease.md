# 24.1 Leases expired while their renewals waited unread on an older stream

Status: fixed, except for a lease whose last connection has closed. Found by an independent model's check of the fix of [11.23](11.23-renewal-flood-delays-expiry.md).

**How it showed.** A stock client renewed 60,000 leases on a store of 600-1,200 ms, and added 20 of 5 s. All 20 expired if they were granted on another connection, which release 0.4 had covered. They also did so after one `KeepAliveOnce`, as in 0.4.

**Cause.** The fix of 11.23 confined an unread stream to the leases that it had renewed, those granted on its connection, and older ones.

**Fix.** It concerns every lease that has no open stream, while the connection of its last grant or renewal is open.

**The rest.** A member cannot tell an abandoned lease from one that an unread request names. It takes a closed connection as the sign of a client that has exited. So a lease that such a client has passed on still expires at its TTL if its new stream's backlog is longer than that, which 0.4 covered. An abandoned lease of a connected client still gets the failover period beside a flood.

Only reading the requests would decide both. These were considered, and not built:

| Option | Why not |
|---|---|
| Read ahead into a queue of IDs | Flow control is what slows the repeats of `clientv3`. A deeper queue would delay each new lease for longer than the failover period. |
| Merge the repeats in that queue | It reorders the responses, and the Go client and the proxy match them by order. |
| Hold a renewal for each lease of the stream, and propose 4,096 at a time | It needs a budget for about 20 MB on each such stream. It is the next thing to try. |

**Tests.** `TestUnreadStreamMayHoldTheRenewalOfALeaseWithoutAStream` in `internal/replica/lease`. `TestUnreadStreamConcernsOnlyTheLeasesThatItNames` in `internal/base/renewalpath` is expected to fail.
