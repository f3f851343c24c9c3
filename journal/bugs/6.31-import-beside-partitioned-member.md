# 6.31 `import --endpoints` fails beside an etcd member without a leader

Status: fixed

## Found by

A lead from an earlier check, which a developer (a model) reproduced on real processes.

## How it showed

With one healthy endpoint and one without a leader, 3 of 8 imports failed to connect, and all 8 with authentication.

## Cause

clientv3 sends the login and each call to its endpoints in turn, and that member holds them until their timeout.

## Fix

`import` and `export` connect to each endpoint separately, and start with the first that answers a linearizable MemberList. Each other one is added once it has answered too.
All 16 imports then succeeded within about a second. A member that loses its leader later stays in use for the comparison of keys and for logins, which can then be slow or fail.

## Cost

One login for each endpoint, and repeated attempts for one that does not answer.

## Test

`TestImportAvoidsPartitionedMember` in `tests/etcd`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- `import`, `import --follow` and `export` work with TLS, client certificates, a password and a dead endpoint; both imports also work beside a paused member. A member without a leader was not run.
