# 36.1 A backlog of events delays renewals and expiry

Status: the delay of the expiry is bounded, as documented. Renewals still wait on a saturated link; one attempt failed. Found in the project's [runs on saturated links](../saturated-client-links.md#a-backlog-of-events-delays-expiry).

**How it showed.** One member sent 100 MB of old events to 200 clients over 40 Mbit/s. Renewals waited 13-16 s, and a lease of 5 s that nobody renewed was still there after 97 s.

**Cause.** The member was new. A saturated link counts as a refusal, so the lease got the reconnect period of 150 s from that start, which outlasts the minute of a lag. One run each:

| Reconnect period | Backlog | The lease lasted, s |
|---|---|---|
| 150 s | 22 s | 145 |
| 1 s, as on a member that has served for long | 22 s | 35 |
| 1 s | Repeated until the lease had expired | 66 |

**Failed attempt.** `TCP_NOTSENT_LOWAT` of 16 KiB on connections with a keep-alive stream was to keep the backlog in the streams, which take turns. The slowest renewal took 12.3 s against 12.2 s
with a buffer of 20 ms in the link, and 12.7 s against 13.9 s with 400 ms (one run each). So it does not wait behind unsent bytes in the socket. Retransmission timeouts are the next suspect, and were not measured.

**Tests.** `TestLeaseOutlastsItsTTLWhileEventsSaturateTheClientLink` in `tests/overload`, and `TestLastingLagDelaysExpiryByOneMinute`.
`TestKeepAliveChannelsStayOpenWhileEventsSaturateTheClientLink` in `tests/overload` is expected to fail.
