# 6.43 An import from etcd 3.4 misses changes of users and roles

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

A user was deleted in etcd during `import --endpoints`. The import exited with 0, and that user could log in.

## Cause

etcd 3.4 lacks AuthStatus, so the check of 6.5 accepted any state with a user or role. The cut-over of `--follow` had the same gap after its snapshot.

## Fix

Both end with a further snapshot of such an etcd, and compare its auth revision.

## Cost

One more download from an etcd 3.4 with users or roles. With `--follow`, it falls in the pause.

## Test

`TestImportsNoticeNewUsersWithoutAuthStatus` in `tests/etcd`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case exits with 1. From three members of etcd 3.4.16, after restarts, six imports succeeded, and three cut-overs each included a user that was added just before.
