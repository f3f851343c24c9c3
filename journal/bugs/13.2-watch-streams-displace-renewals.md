# 13.2 Watch streams left no memory for keep-alive streams

Status: fixed. Found by an independent model's check of release 0.4.

**How it showed.** With 3,900 clients of three watch streams each on 512 MiB, 765 renewed leases expired without a fault (`limits/watch-streams-displace-renewals`).

**Cause.** Keep-alive streams shared one pool with watch streams, and their reserve was too small for one stream on each connection. The transport refused the others before any code of the leases saw them, so they got no failover period.

**Fix.** Each connection may hold 12 KiB for keep-alive calls and 6 KiB for logins, however full the pools are, and their small responses are not reset for memory. The refusal of a further stream [gives the failover period](../renewal-path.md). The case then lost no lease.

**Cost.** The guarantee overdraws the pool, by at most 18 KiB for each connection. The case's peak resident size was 341 MiB, against 333. Setting the memory aside instead would have cut the limit on connections by a third, or left almost none for watches.

**Test.** `TestAdmittedClientRenewsWhileAllPoolsAreFull` in `internal/api`.
