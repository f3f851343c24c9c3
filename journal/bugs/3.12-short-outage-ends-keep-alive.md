# 3.12 An outage of two thirds of the TTL ends a keep-alive of clientv3

Status: open; no fix is possible

## Found by

An independent tester (a model) of client histories.

## How it showed

After a store outage of 12 s, 3-5 of 10 sessions with a TTL of 15 s ended.

## Cause

`clientv3` renews after a third of the TTL, and stops for good one TTL after the last response. The members keep the lease through the outage, but nothing renews it afterwards.

## Fix

None on the member. Only a response during the outage, or a TTL above the true one, would keep the client going. Both promise time that a member without the store cannot vouch for: another member may have the store, and expire the lease. The manual now gives the true limit.

The Go client and the proxy cannot hide it either. Take a run in which everyone loses the store just before a renewal is due, and one in which only the members that the client reaches do. The client, its proxy and those members see the same in both. In the second, the others must expire the lease one TTL after its last renewal, and the closed channel is what tells a lock holder to stop. So it has to close in the first too.

Renewing on the client's behalf, between its requests or after its channel has closed, would keep an abandoned lease beyond its TTL. An unrequested response also postpones the next request of `clientv3`, which is the only sign that the program still holds the lease.

Another independent tester (a model) found a wider trigger: `clientv3` waits only 5 s for the first response, whatever the TTL. The same argument applies.

## Cost

None.

## Test

`TestKeepAliveSurvivesAnOutageJustShorterThanTheTTL` and `TestKeepAliveSurvivesAnOutageBeforeTheFirstRenewal` in `tests/leases`, both expected failures.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only; the argument holds. Calling KeepAlive again is not enough after an outage of all members: after 50 s, gRPC's reconnect backoff lost 52 of 60 leases of 10 s (49 in 0.2).
