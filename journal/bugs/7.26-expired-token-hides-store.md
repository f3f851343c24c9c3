# 7.26 An expired token made healthy members look cut off from the store

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

The Go client's token had expired, and one member was cut off from the store. Its `hasleader` watches, waiting Lock calls and `KeepAlive` channels ended with `no leader` beside healthy members.

The tester reported this for callers of the proxy too. A stock client through one proxy did not repeat it: the proxy's check sends no token.

## Cause

The client checks the other members with `AuthStatus` ([7.17](7.17-one-member-ends-leader-watches.md)). `clientv3` adds its token to that call, members of 0.3 refuse an invalid one, and the client took any error for the loss of the store.

## Fix

A token error counts as a successful read, because a member checks the token only after the read's barrier.
The other two uses of that call had the same mistake: see [7.30](7.30-token-hides-cluster-of-proxy.md). The proxy's check at its start sends no token.

## Cost

None.

## Test

`TestLeaderCallsWithExpiredTokenLeaveMemberWithoutStore` in `tests/proxy`, on real processes. All three calls of the Go client end without the fix.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With tokens of 2 s and a paused store, all 24 `hasleader` watches and Lock calls still ended with `no leader` within about 3 s, directly and through proxies. The original case was not rerun.
