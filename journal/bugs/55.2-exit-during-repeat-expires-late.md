# 55.2 On a slow store, the lease of a client that exits often gets the failover period

Status: kept as a cost of the fix of [45.3](45.3-repeat-shortens-deadline.md). Found by an independent model's check, on real processes.

**How it showed.** With a store at 450-900 ms, 27-44 of 200 stock clients that exited left a lease that expired 20 s late, against 0-3 before.

**Cause.** A stream that closes with an unanswered request gives that lease the failover period, as the manual says. A repeat used to get a renewal, which lifted that period if it committed within 1 s. The empty command that replaces it does not.

**Attempt.** Confirming those leases when the empty command commits within 1 s gave 0 and 3 of 200. It was not kept: unlike a renewal, that command does not restart the TTL, and an early expiry would be worse than this late one.
