# 2.14 A progress request was dropped for a watch from the next revision

Status: fixed

## Found by

Independent testers (models) of client histories and of coordination.

## How it showed

A client that read at revision R, watched from R+1 and requested progress never got an answer.

## Cause

As in etcd, progress had to have reached a watcher's start revision.

## Fix

Progress at R is sent to such a watcher, because its client would resume at R+1, which is its start. For a later start the request is still dropped, as in etcd: any answer would move the client before its start.

## Cost

None.

## Test

`TestProgressRequestIsAnsweredForWatchFromNextRevision` in `internal/api/watch`.
