# 7.30 A proxy of another cluster got calls if it refused the token

Status: fixed

## Found by

A developer (a model), in the search for the mistake of [7.26](7.26-expired-token-hides-store.md).

## How it showed

A Go client that had logged in had two endpoints of its cluster, and then connected to a proxy of another cluster with authentication. That cluster answered some of its logins.

## Cause

A proxy has no probe, so the client reads its cluster ID with `AuthStatus`. `clientv3` adds its token, which that cluster refused.
The refusal has no cluster ID, so the endpoint counted as a server that reports none, and such a server gets calls.
The reads of [7.22](7.22-proxy-ignored-after-restore.md) use the same call.

## Fix

The read has the metadata key `tailrace-ignore-token`, with which the proxy forwards a call as anonymous. The key only removes access.
The client cannot leave the token out itself, because gRPC adds the connection's credentials to every call.

## Cost

One more metadata key between the Go client and the proxy. Both need the fix.

## Test

`TestProxyOfOtherClusterThatRefusesTokenGetsNoCall` in `tests/proxy`, on real processes.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With `tailrace-ignore-token`, a proxy with root's certificate refused all eight gRPC methods tried, with members of 0.3, 0.2 and 0.1.2. The JSON gateway drops the key, so a caller keeps only its own token's access; the case with a second cluster was not rerun.
