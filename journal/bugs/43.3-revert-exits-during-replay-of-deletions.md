# 43.3 A restart or an outage ends `revert` during its replay of deletions

Status: fixed. A lead of an independent model's check.

**How it showed.** `follow the deletions after revision 43: etcdserver: server stopped`, or `the member cannot read the bucket`. No key was written.

**Cause.** The replay, and the read of the revision before it, had one attempt each.

**Fix.** The replay has ten attempts. A default read between them waits for a member and the store. Repeating is safe, because the tracker keeps each key's lowest revision.
Every read of the current revision now retries. On processes, the result was correct after a restart, and after an outage of 20 s.
The earlier replays, of the target's state, still have one attempt.

**Test.** `TestRevertRepeatsAnInterruptedReplayOfDeletions` in `tests/undo`.
