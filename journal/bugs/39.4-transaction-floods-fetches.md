# 39.4 A few large transactions fail other reads on a downloading member

Status: fixed. Found by an independent model's check. A regression of the fix of [35.2](35.2-transactions-fetch-serially.md).

**Symptom.** Five read-only transactions of 120 values of 200 KB, on 200 Mbit/s to the store: four failed, and so did 14-16 of another client's 400 gets.

**Cause.** Each queued all its values, up to 32 MiB, ahead of other reads.

**Fix.** A transaction fetches 1 MiB ahead of its present operation. That alone changed little, nor did 256 KiB: a read that exceeds its reservation of memory skips its remaining operations, and so started all their fetches at once. It now starts none.
No call failed in two runs. The slowest get took 0.4 s (0.4: 0.2 s), and the transactions 8 s (16 s).

**Test.** `TestLargeTxnFetchesFewValuesAhead` in `tests/recovery`.
