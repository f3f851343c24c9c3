# 33.1 A short stall of the store throttled grants for 20 s

Status: fixed. Found by an independent model's check of the fix of [3.21](3.21-renewal-burst-outruns-cpu.md), which had caused it.

**How it showed.** Beside 20,000 renewed leases and 950 grants a second, a stall of 2 s failed 1,205-3,850 grants, up to 20 s later.

**Cause.** The stall left a backlog of renewals, which counted as saturated processors. The window of grants fell toward 1, and gained 10 slots a second.

**Fix.** That period needs a measured queue for the processors. A first fix exempted only a backlog within 3 s of a write stall of 0.5 s. The case then failed no grant (one run), but [a slow store](45.1-slow-store-throttles-grants.md) still did.

**Test.** `TestSlowStoreLimitsGrantsOnlyWhileItsBacklogLasts` in `internal/api`.
