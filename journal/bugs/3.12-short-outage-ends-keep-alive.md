# An outage of two thirds of the TTL ends a keep-alive of clientv3

Status: open

## Found by

An independent tester (a model) of client histories.

## How it showed

After a store outage of 12 s, 3-5 of 10 sessions with a TTL of 15 s ended.

## Cause

`clientv3` renews after a third of the TTL, and stops for good one TTL after the last response. The members keep the lease through the outage, but nothing renews it afterwards.

## Fix

None on the member. Only a response during the outage, or a TTL above the true one, would keep the client going. Both promise time that a member without the store cannot vouch for: another member may have the store, and expire the lease. The manual now gives the true limit.

## Cost

None.

## Test

`TestKeepAliveSurvivesAnOutageJustShorterThanTheTTL` in `tests/leases`, an expected failure.
