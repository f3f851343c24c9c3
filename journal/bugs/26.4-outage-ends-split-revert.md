# 26.4 A short outage ends a split revert

Status: fixed. Found by an independent model's check of the fix of [23.4](23.4-revert-trusts-lagging-watch.md), which caused it.

**Cause.** I assumed that a watch that requires a leader moves by itself. `clientv3` ends it with `no leader`.

**Fix.** The tracker opens it again at its last revision, and repeats its read of the current one.

**Test.** `TestRevertWaitsForItsWatchOfDeletions` in `tests/undo`.
