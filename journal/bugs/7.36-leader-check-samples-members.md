# 7.36 The Go client ended hasleader watches beside healthy members

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Five of seven members lost the store and their peers, and 161 to 197 of 1,000 `hasleader` watches ended with `no leader`. With four of ten members, 5 did.

## Cause

The check of [7.17](7.17-one-member-ends-leader-watches.md) asked only three other members, at random.

## Fix

It asks all of them. Renewals and Lock calls use the same check.

## Cost

One read and its probes for each other member, instead of three, for each such stream or call that gets `no leader`.

## Test

`TestLeaderWatchResumesIfOneOfManyMembersHasStore`. In the tester's case on real processes, no watch ends with seven or ten members (one run each).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With five of seven members cut off, none of 1,200 watches ended (one run). In an outage of the store they still end.
