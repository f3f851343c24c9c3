# 7.19 A watch from a future revision made the proxy lose the other watches of its stream

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A member was killed 12 s after a compaction, and an idle watch ended as compacted.

## Cause

Members drop progress requests while a watch starts in the future, as etcd does, so the proxy never advanced the others.

## Fix

The proxy starts such a watch at the current revision on the member, and drops the events before the caller's start revision.
The first version applied a progress response to a watch that it was creating again, which could skip events.

## Cost

One more create request for each such watch, and the dropped events.

## Test

`TestFutureWatchStartsAtCurrentRevisionOnMember`, `TestProgressDuringRestartOfFutureWatchSkipsNoEvent`.
