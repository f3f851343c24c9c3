# 12.20 A late seal stops a cluster that has moved back

Status: open. Found by a model's reading of the move; the test writes the late object itself.

**Trigger.** A PUT of a seal is delayed until the cluster has moved, its old prefix is deleted, and it has moved back into that prefix, all within 63 entries.

**Effect.** Members meet the seal, try to follow the first move, and exit with `cannot follow`. No acknowledged write is lost.

**Cause.** No store offers a condition on another object, and a member takes any seal of its cluster for the end of the log.

**Why it is open.** Members could skip a seal that `move.json` does not name, but all must agree on that, so it needs a feature version. Waiting for 64 entries would block a quick rollback of an idle cluster.

**Workaround.** Stop all members, delete that seal, which is the object above their last position, and start them.

**Test.** The expected failure is `TestLateSealLeavesClusterThatHasMovedBack` in `tests/operations`.
