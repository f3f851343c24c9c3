# 24.2 Wrong passwords, or a GET of the keep-alive path, delayed every expiry

Status: fixed. Found by an independent model's check of [the way of a renewal](../renewal-path.md), which had caused it.

**How it showed.** Beside ten clients with a wrong password, or one `GET /v3/lease/keepalive` every 2 s, an abandoned lease of 3 s lasted over 40 s on a new member.

**Cause.** A login that waited 0.5 s for its hash counted as a delay of all leases before its result was known. The GET reached no handler, so it ended as a refusal.

**Fix.** An expiry waits for the logins that began within its TTL, for at most the failover period. Only one that is not rejected then counts as a delay. A request with another method than POST gets no span, unless it opens a WebSocket.

**Tests.** `TestRenewerWaitsForAClientThatMayHaveLeft` in `internal/replica/lease`, and `TestFaultsOfClientsDelayNoOtherExpiry` in `internal/api`.
