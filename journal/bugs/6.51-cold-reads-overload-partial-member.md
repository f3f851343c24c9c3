# 6.51 Cold reads overload a partial member, which then refuses writes

**One cause is fixed; the run with 50 million keys has not been repeated.** Reads beyond the budget of ranged GETs should fail alone. But one member with 50 million keys
also refused and timed out writes for about 35 s after its first answer, and writes failed on seven partial members with 20 GB at 1x. No answer was wrong.

## The cause that was found

A read beyond the budget got `Unavailable`. The load generator repeats that until its deadline, and clientv3 up to 100 times, each time with a barrier and index lookups.
So the refusal multiplied the load. The waiting reads also filled the generator's 50,000 calls in flight, and it then counted unsent writes as failed.
*Inferred:* that explains the seven members, whose 18,000 excess reads a second each stayed in flight for 5 s.

Such a read now gets `too many requests`, like any other overload. clientv3 returns that at once, and Tailrace's Go client repeats it with a growing backoff.
A failure of the store is still `Unavailable`, and so is the budget's refusal of a `RangeStream` or of a read inside a lock call. `TestReadsBeyondFetchBudgetAreRefusedWithoutRetries` covers the change.

One partial member with 500 MB at 0.3x, `--skew 0.5` and a link of 100 Mbit/s, built with a tenth of the budget. Each row is 10 s of one run of `testbed wipe`, at a load average of about 55:

| Refusal | Write p99, ms | Failed writes a second | Read p99, ms | Failed reads a second |
|---|---|---|---|---|
| `Unavailable` | 1,311 | 222 | 4,784 | 7,573 |
| `too many requests` | 137 | 0 | 631 | 7,189 |

## Still open

In [the run with 50 million keys](../many-keys.md#a-wipe), admission waited for apply and refused writes. The small runs never refused a write, and a trace showed no fetch by apply in them.
The repetitions took processor time in that run too, but so did the preload of the head cache. Next, repeat it with a profile on an idle machine.
