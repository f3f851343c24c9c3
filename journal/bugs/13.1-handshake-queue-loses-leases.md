# 13.1 Leases expired while their clients waited for a handshake

Status: fixed. Found by an independent model's check of release 0.4.

**How it showed.** After one reset of 4,000 TLS connections to a member on one core, 2,327 renewed leases of 10 s expired (`limits/handshake-queue-loses-leases`).

**Cause.** A renewer expired a lease at its TTL unless some queue told it otherwise, and the gate for handshakes did not. Nor did the queue at the limit on connections, the limit on HTTP/1.1 connections, a login outside a wave, or a lack of CPU.
One flag also stood for all open renewals of a lease, so the result on one stream hid a renewal that waited on another.

**Fix.** The member now needs evidence that [the way of a renewal](../renewal-path.md) is clear. Open renewals are counted. The case then lost no lease.

**Tests.** `TestNoGateStopsARenewalUnnoticed`, `TestWaitsAndRefusalsOfReturningClientsGiveTheFailoverPeriod` and `TestMemberExpiresALeaseAtItsTTLUnlessItHasSentTheClientAway` in `internal/api`, `TestRenewerWaitsForAClientThatMayHaveLeft` in `internal/replica/lease`, and `TestScopeAndDurationOfObstructions` in `internal/base/renewalpath`.
