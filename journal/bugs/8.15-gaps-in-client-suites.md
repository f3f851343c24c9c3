# 8.15 The client suites through the proxy covered less than they reported

Status: fixed

## Found by

A developer (a model), who read the changes to the tests.

## How it showed

- Through the proxy, `TestPythonEtcd3/TLSAndAuth` passed without enabling authentication.
- Patroni ran through the proxy only with a password and without discovery of members.
- `scripts/test` ignored a failure of `go list`.

## Cause

The runs with TLS and authentication replaced cases instead of adding to them. The script read `go list` through a pipe.

## Fix

That Python case is named `TLSWithoutAuth`, and `TLSAndAuth` reports its skip. Patroni runs both ways. The script checks the status of `go list`.

## Cost

One more Patroni cluster in `scripts/test-clients`.

## Test

Those tests.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. Cases were only added or renamed, and `set -e` now catches a failure of `go list`.
