# 7.28 A move between proxies ended the Go client's idle watches as compacted

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

A Go client had two proxies as endpoints. When one died after a compaction, idle watches without a start revision ended as compacted, although they had missed no event.

## Cause

The client can raise the start of such a watch only if it has the watch's events at the revision of its creation ([7.14](7.14-move-ends-idle-watch.md)).
Members send those for `tailrace-watch-positions`, but the proxy ignored that key. It also dropped the client's progress requests beside a watch from a future revision.

## Fix

The proxy implements the key for a caller that sends it. It gives those events a response of their own, also if they come from a lagging member or after a move.
It reports that it has none to give, as a member does, if they exceed 16 KiB, if the member is of release 0.2, or if they were compacted or dropped for a stalled caller before it could send them.
Such a watch has the limits of 7.14.

A fix in the client alone was rejected: without those events, a new watch from that revision could skip one.

## Cost

At most one more response, of up to 16 KiB of events, for each such watch of a Go client. Stock clients get none.

## Test

`TestIdleWatchOfGoClientMovesBetweenProxiesAfterCompaction` in `tests/proxy`, on real processes, fails without the fix.
`TestGoClientHidesEventsBeforeItsWatchThroughProxy` and `internal/proxy/positions_test.go` check the new responses.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- No event was lost or repeated in 52,976 watches through two proxies under faults, also with members of 0.2 or 0.1.2, and a Go client or proxy of 0.2. With compactions and proxy faults, 0 of 5,416 watches ended without a missed event, against 1,397 of 5,496 with the earlier proxy; with member faults too, 4 of 4,984 did.
