# 7.37 A downtime ends the proxy's idle watches as compacted

Status: fixed, except for a compaction that bypassed the proxy in the last 0.1 s (1 s if compactions are frequent; 5 s on members of 0.4), or that commits after the stream has ended

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A watch of `clientv3` through the proxy had no event since before a compaction. After all members were down for 7 s, it ended as compacted. The proxy of release 0.2 keeps it.

## Cause

The proxy now ends a stream that has had no member for 5 s, which Patroni needs. It does not pass on the watch's position, so the caller resumes after its last event, as on a direct connection.

## Fix

Before the proxy ends a stream of `clientv3` with `Unavailable`, it sends its position to each watch that would otherwise resume at a compacted revision (`internal/proxy/finalprogress.go`), as a member does for [5.16](5.16-rotation-ends-idle-watch.md).
Other watches get nothing, because a caller that expects an event in each response would then fail in any downtime.

The proxy knows the compactions that it forwards. For the others, the metadata `tailrace-watch-compaction` makes a member set `compact_revision` in the progress responses that the proxy requests every 5 s.
The proxy clears that field before a caller sees it. Earlier members ignore the metadata.

On real processes, the original case then passed (one run). Its checker now skips one progress notification.

An independent tester (a model) of the fix found that the Go client's watch still ended after a compaction that the proxy had forwarded: it got no notification, and its own positions are up to 5 s old.
It now gets one, and hides it from its caller. On real processes, its watch then survived a rotation and a downtime (one run each).

Members now send that progress after each compaction, without a request ([7.14](7.14-move-ends-idle-watch.md)). With a downtime 0.5 s after a compaction that bypassed the proxy, the watch ended in 3 of 3 rounds before, and in none after.

Not built: the proxy could keep the positions of an ended stream for its connection, and raise the start of the resumed watches as the Go client does. That needs no notification, but also the events of each creation revision. A direct `clientv3` ends in these cases too.

## Failed attempt

To cover the compactions that the proxy does not know, a variant notified every watch whose position was ahead of its caller's.
On real processes, a downtime without any compaction then gave the caller a response without events, on which code that reads `Events[0]` panics.
The merged form sends none in that case. That is worse than the rest of this bug, so the variant was not kept.

## Cost

The caller gets a response without events that it did not request, in place of the error. The protocol has one more metadata key.

## Test

`TestIdleWatchSurvivesDowntimeAfterCompaction` in `tests/proxy`, `TestFinalProgressNeedsClientv3AndACompaction` and `TestGoClientGetsFinalProgress` in `internal/proxy`, and `TestProgressReportsCompactionOnlyOnRequest` in `internal/api`.
`TestFinalProgressFollowsUnreportedCompaction` in `internal/proxy` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- A `clientv3` watch survives a downtime of 9 s, also on members of 0.2 if the proxy forwarded the compaction, and the tests fail without the fix. The Go client through the proxy still ends as compacted if the downtime or a rotation directly follows a compaction, even one that the proxy forwarded.
- The Go client's watch survived a forwarded compaction and a rotation. With compactions that bypass the proxy on a new cluster, its watches ended in 8 of 10 stress runs both with the fix (437 watches) and without it (333).
- An idle watch of `clientv3` still ends if a compaction, even a forwarded one, commits after the stream has ended and before the watch has resumed (three runs). The Go client's survived.
