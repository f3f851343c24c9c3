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
