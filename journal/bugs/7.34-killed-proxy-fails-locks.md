# 7.34 The Go client's waiting Lock calls fail with their proxy

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A Go client had two proxies as endpoints. When one was killed, its waiting Lock calls ended with `Unavailable`.

## Cause

A proxy made attempts whose IDs its caller did not know. Another proxy could not revoke those, so a late one could create the key again after Unlock. The client therefore did not fail over.

## Fix

A proxy offers `tailrace-lock-single-attempt` in the trailer of the probe that it refuses. A Go client with several endpoints then sends that key with each attempt.
The proxy makes only that attempt, and confirms it in the response header once it has selected a member that uses attempt IDs. The client fails over only after that confirmation, and only to a member or to a proxy with the offer.
Its list is thus complete, as in a direct call. Members are unchanged, and so are stock clients and a Go client with one endpoint.

The first version caused a regression, which an independent tester (a model) of the fix found. After a member's failure the client avoided its healthy proxy. If the other proxy was silent, as after the loss of a host, 4 of 12 calls failed after 32 s.
The proxy now repeats the key in the trailer when its member is unhealthy while another passes a probe, and the client then stays with that proxy.
A version that did so after any failure kept waiting calls on a proxy that had lost every member, as another independent tester (a model) showed (`TestProxyKeepsCallerOnlyWithAnotherHealthyMember`).

A killed member ends the attempt before any probe, so the call still moved to the silent proxy, and failed after 32 s. After any failed attempt the proxy now probes its other members, and sets the trailer if one is ready.
A client that must leave a proxy probes the others in the same way, and prefers the first that answers.

## Cost

Such a client also makes the failovers between members. If it moves to a proxy that has not yet noticed a paused member, the call waits for that proxy's probe too.
The caller usually loses its turn when a proxy is killed, because the member withdraws the key. A call still fails if its proxy ends before the confirmation, or is of release 0.2.
Such a failover takes one more round trip, or a probe interval if all others are silent.

## Test

`TestLockOfGoClientFailsOverBetweenProxies` and `TestLockOfGoClientFailsOverBetweenMembersAndThenProxies` in `tests/proxy`, on real processes, and those of `client/lockproxy_test.go`.
The first now calls with `WaitForReady`, as `clientv3` does, because its second proxy has only just started and may not be connected yet.
`TestLockOfGoClientStaysWithProxyWhoseMemberFails` covers the regression. In the tester's case no call fails (two runs).
`TestLockOfGoClientStaysWithProxyWhoseMemberIsKilled` and `TestLockMovesToProxyThatAnswers` cover the probes.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- 1,594 acquisitions under 247 faults, with several proxies, mixed endpoints and a proxy of 0.2, showed no second holder and no key after Unlock; both tests in `tests/proxy` fail without the proxy's offer, also with `WaitForReady`. The fix has a regression: if a member and the client's other proxy are both paused, that member's waiting calls leave the healthy proxy, fail after 30 s and leave their keys.
- The first repair kept waiting calls on a proxy without members until their deadline; with the second, that case and the original one pass (12 of 12 calls each). If the member is killed while the other proxy is paused, 4 of 12 calls fail after 32 s (two runs), and none with proxies of 0.2.
