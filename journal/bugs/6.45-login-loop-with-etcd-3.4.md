# 6.45 The tools never log in to etcd 3.4 again after their token ends

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

With etcd 3.4.16 and a password, `import --follow` never cut over, and `export` hung, once the token had expired or etcd had restarted. Release 0.2 has it too.

## Cause

`clientv3` sends its old token with each login. etcd 3.4.16 refuses the login for that token, and `clientv3` answers the refusal with another login.

## Fix

A login that gets `invalid auth token` is repeated on a new connection without credentials, to the same endpoints.

## Cost

One more connection for each such login.

## Test

`TestToolLogsInWithoutExpiredToken` in `cmd/tailrace`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The three original triggers pass, as do `import`, `import --follow` and `export` with expiring tokens over TLS and mutual TLS, and the tools' logins to Tailrace. The test fails without the fix.
