# 7.35 An idle Go client lost renewed leases when a zone went silent

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Three of seven members, one zone, were paused or cut off from Go clients that only renewed a lease. Of 100 leases with a TTL of 5 s, 3 to 7 expired.
With `Zone` set to the silent zone, all 100 did, and 10 to 15 of those with 10 s.

## Cause

A member without streams is not probed. So a stream that left a silent member could go to another, and each such move took two probe intervals and the 0.5 s of `clientv3`.

## Fix

When a member with streams first misses a probe, the client probes all the others that it has not heard from meanwhile, and skips each until it answers.
That check also goes on beyond three other members, which could all be in the silent zone.

## Cost

Up to two probes of each other member, once for each silence of a member with streams.

## Test

`TestStreamOfIdleClientSkipsOtherSilentMembers`. In the tester's case on real processes, none of 300 leases expired in each of four runs: a pause, a partition, a pause with `Zone`, and that with passwords too.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- None of 300 leases was lost with a paused zone (with Zone, or with passwords) or a partitioned one (one run each). The fix was not read, and its own test was not run.
- With the client's `Zone` paused, none of 90 renewed leases expired (one run).
