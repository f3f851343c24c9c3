# 3.10 The start of each outage counted toward the TTL

Status: fixed

## Found by

An independent tester (a model) of coordination.

## How it showed

A lease of 30 s ended before the sum of its TTL and five outages of 4 s.

## Cause

A member notices an outage after 2.5 s, and kept the time that it had counted until then.

## Fix

The serving clock goes back to the store's last answer, and a barrier precedes each tick.

The first attempt took that time back from grace periods too, and the second added barriers during them. With stalls of 7 s that were 1.7 s apart, both exceeded the bound on late expiry. The time therefore still counts toward a grace period that is running.

## Cost

One or two barriers for each tick. On an idle log, each outage may delay an expiry by up to 1 s more than its length.

## Test

`TestUnnoticedStartsOfOutagesDoNotCountTowardTheTTL` in `internal/replica/lease`.

## A fault of the test fixture

The fixture dated each vacancy on the simulation's clock, while a member's clock has a random origin. Members therefore ignored the vacancies.
With that repaired, the test above failed. Its members notice an outage after 3 s, but the serving clock went back by at most 2.7 s, so each such outage took 0.3 s from the TTL.
A real member counts its 2.5 s from the arrival of the last answer, which can follow the start of the outage.

The clock now goes back by up to 3.2 s, and still no further than the last answer. The test is unchanged. The case was not run on member processes.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The test fails without the fix. Through seven store outages of 4 s, an abandoned lease of 30 s lasted 40 s outside them with and without the fix, so member processes showed neither the bug nor a cost.
