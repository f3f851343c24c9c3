# 7.14 The Go client's moves ended idle watches as compacted

Status: fixed, except if the member fails within about 0.1 s of the compaction (1 s if compactions are frequent), and for large events at the creation

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A pause of 0.5 s, 15 s after a compaction, ended a watch that had missed nothing. So did a returning member, for half of 30 watches.

## Cause

`clientv3` resumes a watch at its last event, and the client moved streams without advancing that revision.

## Fix

The client requests progress every 5 s and before it spreads a stream, hides the responses, and raises the start revision of each resumed watch. Passing the responses on was rejected, because programs that request no progress may not expect a response without events.

Three more cases need the members of 0.3:

| Case | Fix |
|---|---|
| A move within 5 s of a compaction | The client and the proxy mark a resumed watch by a filter value that other servers ignore. The member accepts its compacted start if its window of recent events has none for it before the compaction. |
| A watch from a future revision suppresses progress | With `tailrace-watch-positions`, the member answers anyway. The client drops the response for its caller. |
| A watch from revision 0 without an event | With the same key, the member also sends its events at the revision R of its creation. The client hides them, and repeats them if it raises a start at R. That is right for a resumed watch, to which `clientv3` would give them too, and for a new one. |

A member now also sends progress within 0.1 s of a compaction, at most once a second, to each stream with `tailrace-watch-compaction` (`internal/api/watch/compaction.go`). The client sets that key, and hides the response.
On real processes, all members were restarted 0.5 s after a compaction: the watches of a Go client, direct and through the proxy, ended in 3 of 3 rounds before, and in none after.
In one run each of 70 s with kills, pauses, rotations and a compaction a second, 35 direct watches of the Go client ended as compacted before, and none after; through the proxy, none and 3. Neither run missed or repeated any of 14,000 events.

The compaction error stays where nothing proves the revisions empty. Once they have left the new member's memory, a key that was put and deleted in them leaves the same state as one that was never written.
Members of 0.2 send none of this evidence. A watch from revision 0 also has none if R is compacted before it is read, or has over 16 KiB of its events. That limit is a choice: the client would hold them for each idle watch.

## Cost

One progress request every 5 s for each watch stream, and one response for each compaction. A watch from revision 0, of the Go client or the proxy, costs the member a read of one revision, usually from memory (not timed).

## Test

`TestResumedWatchSkipsOnlyRevisionsThatAreKnownToBeEmpty`, `TestAmbiguousResumptionSkipsNothing`, `TestRebalancedWatchResumesAtCurrentRevision`, `TestIdleWatchOfGoClientResumesAfterCompaction`, `TestNewWatchFromRevisionOfEarlierCreationSkipsNothing`, `TestWatchInAnotherClusterSkipsNothing`.
`TestIdleWatchSurvivesKillRightAfterCompaction`, `TestStreamWithFutureWatchSpreads`, `TestCallerGetsNoProgressBesideFutureWatch`, `TestWatchFromRevisionZeroResumesWithEventsOfItsCreation`, `internal/api/watch/resumption_test.go`.
`TestReportOfCompactionIsHiddenAndAdvancesWatches`, `TestCompactionIsReportedWithoutProgressRequest`, `TestCompactionIsReportedAfterEventsAndOnlyOnRequest`.
`TestIdleWatchResumesRightAfterCompaction`, whose members have no window and report nothing, is expected to fail.

## Independent check

An independent tester (a model) of the fix made a new watch from revision R skip its event at R. The client took it for the resumption of a canceled watch from revision 0 that was created at R.
`clientv3` sends the same request for both, and none for a cancellation during a reconnection, so the fix was undone for such watches until members sent the events of R. A start revision is raised only past revisions that are known for every watch with that request, and only in the cluster that has reported them.

The tester also found that a stream with a future watch no longer spread. That stays on members of 0.2, because a move without progress can end its other watches.

A second such tester found that a watch from revision 0 with an event at R still ended after a compaction, because it resumed at R, where the member found that event.
It now resumes at R + 1. `TestWatchWithEventsOfItsCreationResumesAfterThem` and `TestWatchCreatedRightAfterPutSurvivesKillAfterCompaction` show it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- 2,861 watches (191,000 events) under kills, pauses and compactions, partly beside a member of 0.2, missed and repeated no event. After a kill right after a compaction, 0 of 36 idle watches ended (18 before), but those from revision 0 with an event at their creation revision still do.
- No watch of the original case ended, and seven stress runs with about 11,000 watches missed no event. They had 1 to 132 compacted watches each, against 0 to 82 in six runs before b9a3c18.
