# 7.29 A short pause of a proxy failed the Go client's waiting Lock calls

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

A Go client with several endpoints had Lock calls waiting through a proxy. A pause of that proxy for 3 s canceled them, so they failed or lost their turn.

## Cause

The client canceled the calls to move them to a healthy endpoint. But a Lock cannot fail over from an endpoint without the probe, so the cancellation ended it.

## Fix

On such an endpoint, a Lock or Campaign ends only after a fault of 30 s, or with its connection.

Failover between proxies was rejected. A proxy makes attempts whose IDs its caller does not know, so another proxy could not revoke them, and a late withdrawal could delete the key of a holder.
An unlimited wait was rejected too: the caller would not learn of a proxy that never resumes, while its key could hold the lock.

## Cost

A Lock on a proxy, or a member of 0.1, that stays silent fails after about 32 s instead of 2 s.

## Test

`TestLockOfGoClientSurvivesPauseOfProxy` in `tests/proxy`, on real processes, and `TestLockOnEndpointWithoutProbeEndsOnlyAfterLongPause` in `client`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With one of two proxies paused or cut off for 36 to 40 s, Lock calls on it failed after 32 to 33 s. Repeated with the same lease, none of 144 locks had two holders, a lost key or a leftover key, also with members of 0.2.
