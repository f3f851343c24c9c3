# 1.22 Puts time out with 24 members and no peer links

Status: partly fixed; an attempt at the rest failed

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

With 35 members, more than 1% of writes then still exceeded the limit of 7 s. Starting the schedule sooner changed nothing. Three times longer timeouts for a group starved up to 23% of the writes.

Half of their positions were holes, left by large claim offsets. A member that sees more than 16 foreign claimants now limits its offset to 10.
On six seeds, the 99.5th percentile is 5.3-5.9 s with 35 members (8.2 s or more before), and 3.0-3.4 s with 24.
Limits of 6 and 20 gave up to 7.8 and 7.1 s. Faster growth of the offset did not help. More than 35 members were not run.

An independent tester (a model) of the fix ran 35 processes on a loaded machine: 0.2-0.7% of the puts still timed out, against 0.2-0.4% before. With 24, none did.

A later attempt gave members with old batches a larger offset. The slowest simulated write with 35 members:

| Offset | Slowest write | Seeds above 7 s |
|---|---|---|
| Unchanged | 6.3-9.9 s | 8 of 12 |
| Doubled after 2 s | 6.9-8.7 s | 3 of 6 |
| Doubled after 3 s | 5.9-7.7 s | 2 of 12 |
| The maximum after 3 s | 8.3-10.1 s | 6 of 6 |

The best variant passed the six seeds on which it was chosen, and failed two of six fresh ones. It adds a tuned timer and leaves timeouts, so it was not kept.

## Cost

Such members exceed the GET budget: 35 send 1,600 GETs a second, against 2,800 without the limit.

## Test

`TestWritesOf24UnlinkedMembersDoNotTimeOut` and `TestWritesOf35UnlinkedMembersDoNotTimeOut` in `internal/log`. `TestSlowestWriteOf35UnlinkedMembersDoesNotTimeOut` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case with 24 member processes passed once. The test with 35 members fails without the fix; 35 processes were not run.
- With 35 member processes without peer links, 0.2-0.7% of the puts still timed out (0.2-0.4% before the change), on a loaded machine. With 24, none of 2,905 did.
