# 1.82 A saturated link to the clients loses renewed leases

Status: fixed.

On [35 machines](../growth-target.md) with full links, 117 renewed leases expired, and 231 when a zone was killed. Six members on 10 Mbit/s reproduce it: 199 and 125 of 3,000 with a killed zone, and 5 of 1,350 on 8 Mbit/s without. The VMs were not run again.

**Cause.** A renewer expired a lease at its TTL whenever it had answered the last renewal and could commit. It took the client's silence for its death, although its own link lost the response and the next request.
The failover period of 20 s was also shorter than a reconnection over such a link. Watch events, which filled the link, passed no limit.

**Fix.** Events wait at the gate `events`. While that gate has a limit, the member gives its leases the failover period, and sets its lag mark, so that all members wait up to a minute.
[Saturated client links](../saturated-client-links.md) has the measurements.

**Tests.** `TestLeaseOutlastsItsTTLWhileEventsSaturateTheClientLink`, `TestSaturatedLinkDelaysAnExpiryWithinABound`, `TestEventsWaitAtTheGateInsteadOfTheLink` and `TestFloodOfReadsLeavesAShareToEvents`.
