# 31.1 Followers do not replace a core that cannot reach the store

Status: fixed. Found by an independent model's check.

With 12 members of `--memory-mib 256`, the PUTs of the 7 core members hung for 9 s while the followers reached the store. No follower joined the core, and writes timed out until the fault ended.

**Causes.** The core keeps opening positions while none commits, so the frontier moves away from the committed prefix.

1. A follower polled only the position after the frontier, and only within its fetch limit, which is 8 positions with little memory. Beyond that it sent no GET.
   Since the fix of 10.45 it needs an answered GET to join the core. It also needs one to notice the end of a stall.
2. A member was fit to claim only if the position after the frontier was within the claim window. A stall of about 3 s fills that window, at any memory budget.

Without the condition that 10.45 added, 13 of the 18 cases of the test below still failed, against 14 with it. So a revert was no fix.

**Fix.** While the tail is beyond its fetch limit, a follower polls the first bytes of the position that blocks the log. It does so once a second, or at each heartbeat while it waits to join.
A member whose window is exactly full, and whose next position is not known to be occupied, is fit to claim.

| Member processes, three faults each | Before | After |
|---|---|---|
| The core's PUTs hang for 9 s | 20-21 timeouts in each | None; the slowest write took 0.8-1.0 s |
| The store stalls for 4 s, and for the core for 12 s more (two runs after) | Median write of 7 s (the timeout) | No timeout in five faults. In the sixth, recovery took 5 s, with 27 timeouts |

**What remains.** In the recovery of 5 s only one follower joined at first, which was not traced.
If only the core's GETs hang, a simulated cluster commits almost nothing for about 3 s before followers take over.

**Test.** `TestFollowersReplaceACoreWithoutStoreAccess` drops the core's PUTs, GETs or both, at two memory budgets, after stalls of 0, 4 and 30 s.
