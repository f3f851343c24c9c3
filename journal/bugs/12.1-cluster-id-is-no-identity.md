# 12.1 A member that misses a move and the move back forks the cluster

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A member was paused while the cluster moved away, its prefix was emptied, and the cluster moved back with log stores. It then committed in the prefix while the others used the log stores:
with peer links cut, 99 of 1,230 acknowledged puts were lost. Without log stores it applied an entry of its own from above the seal, and all 289 default reads were wrong.

**Cause.** The identity check compared only `cluster_id`, which a move keeps. It also passed on a log store's marker, and on an object that is no JSON. The peer proof showed only that both ends use one URL.

**Fix.** A process trusts a prefix for one `cluster.Incarnation`, and a member that finds a later one opens it like a restart. [The decision](../incarnations.md) has the details and limits.

**Tests.** `TestMembersMissAMoveAndTheMoveBack` in `tests/faults`, with a paused, a cut-off and a killed member. `identity_test.go` in `log/logstore`, `incarnation_test.go` in `log/peer` and `replica/recovery`.
Cases `boundaries/paused-member-*`.
