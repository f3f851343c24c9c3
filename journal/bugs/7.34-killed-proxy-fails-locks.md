# 7.34 The Go client's waiting Lock calls fail with their proxy

Status: open; no fix was tried

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A Go client had two proxies as endpoints. When one was killed, its waiting Lock calls ended with `Unavailable`.

## Cause

A proxy makes attempts whose IDs its caller does not know. Another proxy could not revoke those, so a late one could delete the key of a holder, or create it again after Unlock. The client therefore does not fail over.

## Fix

None was implemented. The proxy could make one attempt for each of its caller's, and confirm that, but every failover between members would then depend on the caller.
That changes the protocol on which mutual exclusion rests. It would seldom keep the caller's turn, because the member withdraws the key when the proxy's connection closes.

## Cost

The caller must call Lock again.

## Test

`TestLockOfGoClientFailsOverBetweenProxies` in `tests/proxy` is expected to fail.
