# 12.20 A late seal stops a cluster that has moved back

Status: fixed. Found by a model's reading of the move, and shown on real processes as [21.5](21.5-late-seal.md).

**Trigger.** A PUT of a seal is delayed until the cluster has moved, its old prefix is deleted, and it has moved back into that prefix, all within 63 entries.

**Effect.** Members meet the seal and follow the first move. They exit with `cannot follow`, or go round both prefixes without end. No acknowledged write is lost.

**Cause.** No store offers a condition on another object, and the move back left those positions vacant.

**Fix.** All seals and void claims of earlier prefixes lie less than 64 positions above the source's own first position. Before its decision, `move` fills the source's vacant positions up to there with empty entries, and copies them.
A late PUT then meets an occupied key. One that arrives before the copy fails the command before its seal. To members, each of these entries is a late PUT that fills a hole, so it needs no feature version.

| Other option | Why not |
|---|---|
| Members skip a seal that `move.json` does not name | They would fork if that object is deleted first |
| Wait for 64 entries | It blocks a quick rollback of an idle cluster |
| Write the empty entries only in the target, after the seal | A late seal that arrives first would fail a sealed move, and keep the cluster down |
| Give them the timestamp of the last entry | Beside a member's entries, an old timestamp looks like a correction of the store's date |

**Cost.** A second move copies 64 entries again, and writes up to 64 empty ones.

**Limits.** A full source gets no empty entries, and the command warns: the seal needs the reserve's space. By reading, a late seal still counts as a damaged entry in another cluster that takes the prefix.

**Tests.** `TestLateSealLeavesClusterThatHasMovedBack` and `TestSealThatReachesTargetOfMoveBackFailsItBeforeItsOwnSeal` in `tests/operations`.
The first wrote a new seal at the first vacant position, which the first move can no longer have claimed. It now repeats each real seal of that move, also in a mirror.
