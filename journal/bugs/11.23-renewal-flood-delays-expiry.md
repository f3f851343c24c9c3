# 11.23 One flooding stream delays the expiries of other clients

Status: open; an attempt was undone. Found by an independent model's check of release 0.4.

**How it shows.** Beside a stream with 30,000 leases on a slow store, an abandoned lease of 5 s from another connection lasts over 62 s on a new member (`remaining/renewal-flood-delays-expiry`).

**Cause.** Unread requests may name any lease that has no stream of its own, so each such lease gets the failover period. A lease that another client renews on its own stream is not affected, unless that stream ends while its connection stays open.

**Failed attempts.** Confining the unread requests to the leases of their own connection made the case take 9 s, but [lost renewed leases](24.1-unread-renewal-loses-lease.md). Sparing only the leases whose granting connection had closed passed the case too, but would still lose a lease that its client has passed on. An early expiry is worse than a late one, so both were undone.
The member has to read the requests to tell the two apart; that file has the options.

Reading ahead under a budget of about 16 MB for the member was worked out, and not built. It would hold the case's 30,000 leases, whose driver sends each every 4 s. But `clientv3` repeats them every 500 ms,
which is up to 440,000 requests in the 7 s of one pass, so a somewhat larger stream would stay unread. The deeper queue would also let a short lease use up its three attempts before its turn, which ends the stream.

**Test.** `TestDelayedStreamSparesAnAbandonedLeaseThatHadNoStream` in `internal/base/renewalpath` is expected to fail.

**With larger limits.** The extensions of [50.2](50.2-stream-limit-on-slow-store.md) let a stream read more of such a backlog, but the case still failed: the lease lasted over 61 s (one run).
