# 21.4 A member that misses a move and the move back stops at the later routes

Status: fixed. Found by an independent model's check of the fix of [12.1](12.1-cluster-id-is-no-identity.md).

**Symptom.** It exited with `names another chain than the routes that were read before`.

**Cause.** It read the later incarnation's route before its identity check had failed.

**Fix.** That of [12.16](12.16-late-route-blocks-next-cluster.md): the route is another log's, so the member ignores it, and the identity check decides.

**Tests.** `TestLateRouteAndRegisterOfAnotherLogAreIgnored` in `internal/log/logstore/mirror`.
