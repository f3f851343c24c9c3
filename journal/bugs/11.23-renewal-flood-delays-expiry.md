# 11.23 One flooding stream delayed the expiries of other clients

Status: fixed, except for a lease that has no open stream while its connection stays open. Found by an independent model's check of release 0.4.

**How it showed.** Beside a stream with 30,000 leases on a slow store, an abandoned lease of 5 s from another connection lasted over 62 s (`remaining/renewal-flood-delays-expiry`).

**Cause.** Unread requests on any stream gave the failover period to every lease that no stream had renewed yet.

**Fix.** They [concern only](../renewal-path.md) the leases of that stream, those last renewed before it opened, and those [with an open connection but no open stream](24.1-unread-renewal-loses-lease.md). The lease then lasted 9 s, on a store of 600-1,200 ms.

**Tests.** `TestUnreadStreamMayHoldTheRenewalOfALeaseWithoutAStream` in `internal/replica/lease`, and `TestScopeAndDurationOfObstructions` in `internal/base/renewalpath`. `TestUnreadStreamConcernsOnlyTheLeasesThatItNames` there is the expected failure for the rest.
