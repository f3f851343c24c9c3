# 10.45 A hundred members recover slowly from a stall, or not at all

Status: one cause is fixed, and 100 members were not run again. An independent check (a model) found it.

Member processes on 100 Mbit/s wrote 1.5 MB/s of log, and the store stalled for 5 s. They shared 32 cores with other work.

| Members | Load average | Cores that they got | Before the stall | After it |
|---|---|---|---|---|
| 50 | 159 | 6-8 | No error, p99 of 0.2 s | Normal after 6 s |
| 100 | 209 | 7-17 | No error, p99 of 0.7-2 s | All writes still failed after 45 s |
| 100 | 403 | 5-8 | Up to 4% failed, p99 of 3.8 s | 93% still failed after 55 s |
| 100 | 244 | 6-10 | Up to 13% failed, p99 of 4.3 s | As before the stall after about 20 s, and no error after 25 s |

No answer was wrong, no lease was lost, and all hashes were equal. Twice the use of the 50 is 14 cores, so every run with 100 was short of CPU. **Whether 100 members with enough CPU recover is not known.**

**Observed.** In the first run no member claimed for 10 s after the stall, while the store answered about 4,000 GETs a second. Each member's survey reads every member's record, which is 10,000 GETs.
In all three runs followers then changed parents 25-50 times a second, and members downloaded 20-85 MB/s from the store, against 2-18 MB/s before. Which of these keeps the overload going was not traced.

**Not reproduced in simulation.** A hundred simulated logs with the same links and load were normal 7 s after the stall. With each process paused for three quarters of the time, in pauses of up to 150 ms, the median write latency was back at its earlier 1-1.4 s after 7 s.
Followers changed parents at most 91 and 74 times a second, and not for long. That simulation has no member records, and no work there slows other work, so it shows only that the trees alone recover.

## Followers that joined the core

45 member processes on four cores reproduce it, with 0.6 MB/s of log. During the stall the core grew from 7 to 30 members, whose messages to each other kept the processors busy.
No core member could claim, so each follower saw vacancies, and joined before its own requests had failed. Nobody leaves the core while a position is overdue, which on busy processors is always.

If most of the core is vacant, a follower now joins only after the store has answered a new GET of its own. [31.1](31.1-followers-do-not-replace-core.md) ensures that it sends one. A surplus member may leave whenever an entry has committed within a second.

| One run each | Core in the stall | Failed writes, of about 4,000 | Last failed write after the stall |
|---|---|---|---|
| Before | 30 | 2,365 | Still 38% after 23 s |
| With [roots](../roots.md) and [the backlog delay](../external-delay.md); two runs | 25; 31 | 1,952; 1,477 | Still 26% after 19 s; within 19 s |
| Also this fix | 7 | 819 | Within 11 s |
| Also the bypass in [roots.md](../roots.md), which was not kept | 7 | 537 | Within 7 s |

About 500 writes fall into the stall itself. With this fix followers changed parents at most 16 times a second, and the store sent at most 14 MB/s. 89 of 90 keep-alive channels still closed, and no lease was lost.

**Not changed: the survey.** The registry reads only eight records in a refresh, and a busy member rewrites its own every 5-20 s, so its cache would spare few GETs.
Skipping the records from before the last sight of the tail would spare about half, by arithmetic.
It is not provably safe, by reading. A serving member never takes such a record for a witness by itself, but the record still counts in three ways. It limits the position of a newer, wrong record.
Its time of the last sight of the tail refutes other records. And it becomes a proof if the log lists its position above a gap.

**Tests.** `TestStoreStallSendsNoFollowerIntoTheCore`. `TestSurveysAfterAStallReadFewMemberRecords` is expected to fail: 12 members read 276 records after a stall. It shows one suspected cause, not the slow recovery.
