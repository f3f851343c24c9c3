# 27.1 Distance behind a TCP proxy counts as a queue

Status: fixed before a release. Found by an independent model's check of [packet joining](../packet-joining.md).

**Symptom.** Most client hosts were TCP proxies, with their clients 30 ms behind them. Without any queue the join delay stayed at 100 ms, and a near client's read p50 rose from 51 to 150 ms.

**Cause.** The ping reaches the client, but the kernel's minimal round trip, which was subtracted, ends at the proxy.

**Fix.** The baseline is the connection's own shortest round trip, of its first SETTINGS frame and its pings. The near client then had 48 ms, and the delay was 0. A connection that was opened behind a queue underestimates it until a ping is faster.

**Test.** `TestDistanceBehindATCPProxyIsNoQueue` in `internal/api/transport`.
