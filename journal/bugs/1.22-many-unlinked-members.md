# 1.22 Puts time out with 24 members and no peer links

Status: partly fixed

## Found by

An independent tester (a model) of stress.

## How it showed

At 45 puts a second, 3-6% timed out.

## Cause

A round of the schedule takes 1.5 s with 24 groups. A group that lost its turn needed seconds to win an entry again, and each change of the groups made all of them collide.

## Fix

More than 16 groups suspend the schedule for a minute. Simulated write p99 in seconds, at 2 writes a second on each member, two seeds:

| Members | With the schedule | Without it |
|---|---|---|
| 12 | 0.5-1.0 | 0.9-1.0 |
| 16 | 0.8-3.2 | 1.6-2.0 |
| 20 | 6.7 | 2.8-3.0 |
| 24 | 4.6-7.6 | 4.1-4.2 |
| 35 | 8.1-9.1 | 7.3-7.4 |

So with 35 members, more than 1% of writes still exceed the limit of 7 s. Starting the schedule sooner changed nothing. Three times longer timeouts for a group starved up to 23% of the writes.

## Cost

Up to 80% more GETs with 24 such members, and 30% with 35. Both modes exceed the GET budget there.

## Test

`TestWritesOf24UnlinkedMembersDoNotTimeOut` in `internal/log`. `TestWritesOf35UnlinkedMembersDoNotTimeOut` is expected to fail.
