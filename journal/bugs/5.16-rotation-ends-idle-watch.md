# 5.16 A rotation ends idle watches as compacted

Status: fixed, except after `auth enable` for a watch that has been idle for longer than the member's window of events

## Found by

An independent tester (a model) of the clients.

## How it showed

A watch had no event since before a compaction. After `rotate-keys`, it got `required revision has been compacted` instead of its next event. That affects `clientv3`, and callers of the proxy; the Go client on a direct connection resumes. Release 0.2 does it too.

## Cause

A rotation, like a loss of read access, must end the stream before its next message. `clientv3` then resumes after its last event, as after any reconnection, also to etcd.

## Fix

Only a message moves the revision at which `clientv3` resumes, so the member sends a progress notification before it ends the stream (`internal/api/watch/finalprogress.go`).

- It goes only to `clientv3` and the Go client, which hides it from its caller, and only to a watch that would otherwise resume at a compacted revision.
- The user must be permitted to read the watch's keys in the current state.
- Its revision precedes the watch's first unsent event, and any write after the rotation. None is sent within a fragmented response.

A later compaction could pass that revision, so such a stream now ends at the first write after a rotation, and not only before its next response.
The proxy passes on its own positions ([7.37](7.37-downtime-ends-idle-proxy-watch.md)).

A compaction that passes the notification before the client has resumed still ends the watch, as after any reconnection.

On real processes, all four watches of the original case then got their event (one run). Its checker now skips one progress notification.

An independent tester (a model) of the fix found more cases. Two are fixed, and each then passed on real processes (one run, direct connections):

| Case | Cause | Fix |
|---|---|---|
| A lagging member applies writes, a compaction and then a rotation in one batch | The notification covered only whole batches before the rotation | The state keeps the revision of the last rotation in memory |
| The Go client's stream ends within 5 s of a compaction | It got no notification, and its own position was the revision at the member's start, which is not in the window | It gets the notification |

Six runs of the tester's stress case with these fixes missed and repeated no event. With a compaction every second, 32 to 77 of 114 direct watches of `clientv3` still ended as compacted in four runs, against 33 to 74 in three without the fixes.
One of the four, on a loaded machine, also ended 42 watches of the Go client; the cause was not traced.

For 30 s after a change of the token key, a member also takes each watch of `clientv3` as resumed ([7.14](7.14-move-ends-idle-watch.md)): it accepts a compacted start if its window shows no event for the watch before the compaction.
The watch has then been authorized under its new token, so nothing relies on the old access. That fixes the two cases below. Revision 1 now counts as part of the window, because it has no events; the watches of a new cluster resume there.

## Failed attempt

Two cases remained: a lagging member applies a rotation and then writes and their compaction in one batch, or `auth enable` ends a stream after a compaction.
A variant sent the member's current revision, also to a stream without a user. On real processes, the direct watches of both cases then got their event.
But it told a replaced token, and a caller without any, that the watched keys had no write after the end of their access. `TestFinalProgressOfWatchStream` failed, and the variant was undone.

After a rotation, only such a revision passes the compaction. After `auth enable`, the stream has no user, so a notification at any revision would rely on the old access.

## Cost

The caller gets a response without events that it did not request, in place of the error. Idle streams of `clientv3` log in together after a rotation.
Each batch of events hashes the token key once, and each watcher has 8 more bytes. A stream that ends after a rotation waits up to 1 s for the dispatcher. The speed was not measured.
In those 30 s, a new watch from a compacted revision may be accepted where etcd refuses it. It misses no event.

## Test

`TestRotationAfterCompactionEndsNoIdleWatch` and `TestFinalProgressOfWatchStream` in `internal/api`, and `TestFinalProgressCoversNoUnsentEvent` in `internal/api/watch`.
`TestFinalProgressOfLaggingMemberEndsAtRotation` in `internal/api`, and `TestFinalProgressIsHiddenAndAdvancesOnlyItsWatch` in `client`.
`TestIdleWatchSurvivesCompactionWithoutPermittedProgress` and `TestWatchAfterRotationGetsCompactionInPlaceOfItsEvent` in `internal/api`. `TestWatchOlderThanWindowSurvivesAuthEnable` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Reproduced for `clientv3`, directly and through the proxy. The argument shows a cost, not that no fix is possible: a progress notification at a revision before the rotation would disclose only what the token could read, and would move the point of resumption, but callers would get an empty response that they did not request (not tried).
- The original case passes, and four random runs with 58 rotations and 49 revocations skipped or repeated none of 166,622 events. Incomplete: an idle direct watch still ends as compacted if its member is paused during the compaction and the rotation, after `auth enable`, or with the Go client just after a compaction.
- No stress run missed or repeated an event, also with the Go client, proxy or members of 0.2, and a lagging member sent nothing after a revocation or password change. The 42 ended watches are no regression: with frequent rotations on a new cluster, direct Go client watches ended in 10 of 10 runs without the fix and 3 of 10 with it, and in none of 6 after one earlier put (7.14).
