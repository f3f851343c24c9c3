# 26.5 With log stores, no further attempt of a failed `init` succeeds

Status: fixed. Found by an independent tester (a model) of the fix of 17.4. Release 0.4 has it too.

**Symptom.** `init --log-store` is killed, or fails, after its first marker. Each later attempt fails with `store prefix holds only the log of a cluster`.

**Cause.** The markers precede `cluster.json`, and each attempt had a new cluster ID.

**Fix.** An attempt first writes `selftest/init-<cluster ID>` in its prefix, and deletes it at its end. A later one continues under the ID of a marker that has such a record, if the log stores hold only markers.
Concurrent attempts then share the markers, and the create-only `cluster.json` still picks one.

| Other option | Why not |
|---|---|
| Take the ID of any marker with this URL | It may be that of a deleted cluster with a paused member, or of one on another server |
| Replace the markers | A running attempt could then create a cluster whose log stores are lost |
| A `reservation.json` | A failed attempt would block `restore`, `move` and the `init` of 0.4 in that prefix |

**Cost.** A PUT, a DELETE and about ten reads in `init --log-store`. The markers of a failed attempt of 0.4 must still be deleted.

**Tests.** `TestInitSucceedsAfterAttemptThatWroteOnlyMarkers` in `tests/operations` now fails a real attempt at each of both steps.
It used to delete the identity of a finished one, which is a deleted cluster and must be refused: `TestInitRefusesMarkersOfDeletedCluster`.
