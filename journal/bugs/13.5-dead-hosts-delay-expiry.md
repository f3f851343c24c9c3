# 13.5 Dead hosts counted as a saturated link

Status: fixed. Found by an independent model's check of release 0.4.

**How it showed.** Most of a member's watching hosts died, and a lease of 10 s expired after 30.6 and 30.8 s (`records/dead-client-*`).

**Cause.** For its first second, output to a dead host looks like output in a queue. That limited the gate for events, and the limit alone was the signal for the leases. It also lasted while watchers caught up, long after any queue.

**Fix.** The link counts as saturated only if a write that was late for most hosts has been acknowledged within the last 6 s. Both cases then took 10.8 s. The gate itself is unchanged, so dead hosts still slow the events of others for some seconds.

**Test.** `TestOnlyLateAcknowledgementProvesAQueue` in `internal/api/transport`. `TestLeaseOutlastsItsTTLWhileEventsSaturateTheClientLink` covers a real queue.
