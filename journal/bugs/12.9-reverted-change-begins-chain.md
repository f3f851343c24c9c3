# 12.9 A reverted `log-stores` still begins its chain

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** `status` showed the original mirror, the withdrawn stores were deleted, and the cluster stopped for good.

**Cause.** A member proposed the chain from a layout that it had read up to 5 s before its reports.

**Fix.** It reads the layout again before each route. That PUT can still be late, so each change of the layout gets its own chain, even in the same stores. `status` shows a mirror only once that exists, and no older layout can follow it.

**Tests.** `TestStatusIsCompleteOnlyOnceWithdrawnBucketIsOutOfUse` in `internal/log/logstore/mirror`. Case `reuse/reverted-log-stores-begins-chain`.
