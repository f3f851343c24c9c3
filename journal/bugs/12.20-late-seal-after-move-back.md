# 12.20 A late seal stops a cluster that has moved back

Status: open. Found by a model's reading of the move; the test writes the late object itself.

**Trigger.** A PUT of a seal is delayed until the cluster has moved, its old prefix is deleted, and it has moved back into that prefix, all within 63 entries.

**Effect.** Members meet the seal and follow the first move. They exit with `cannot follow`, or go round both prefixes without end. No acknowledged write is lost.

**Cause.** No store offers a condition on another object, and a member takes any seal of its cluster for the end of the log.

**Why it is open.** Members could skip a seal that `move.json` does not name, but would fork if that object is deleted first. Waiting for 64 entries would block a quick rollback of an idle cluster.
The second move could fill those positions with empty entries before its seal. That needs no feature version, but makes a tool a claimant of the log, and was not tried.

**Workaround.** Stop all members, delete that seal, which is the object above their last position, and start them.

**Test.** The expected failure is `TestLateSealLeavesClusterThatHasMovedBack` in `tests/operations`.
