# The proxy acknowledged writes in another cluster

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

A member of another cluster took the address of a dead member. 44 of 130 acknowledged puts went there, and default reads missed existing keys.

## Cause

Every ready connection got calls. Nothing compared cluster IDs.

## Fix

Each connection reports its cluster ID by the probe, or by `AuthStatus` on members of 0.1. Among the connected clusters, the balancer uses the one that most configured endpoints have last reported; a tie keeps its choice. A discovered address gets no call before it has reported that ID.
An ID that is pinned for good was rejected, because a restore at the same addresses must keep working. If another cluster takes most of the configured addresses, or one while no member is connected, that looks like a restore, and the proxy follows it as a direct connection would.

## Cost

A new connection gets calls one round trip later.

## Test

`TestOtherClusterAtMemberAddressGetsNoCall`, `TestCallsFollowRestoreAtConfiguredAddress`, `TestCallsFollowRestoreWithFewerMembers`.
