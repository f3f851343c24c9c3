# 48.2 The commands of repeated renewals no longer overlap

Status: fixed. Found by an independent model's check of the fix of [45.4](45.4-repeat-barriers-with-slow-gets.md). That checker also wrote the fix, and nobody else has tried to break it.

**Symptom.** With GETs of 2 s and 300 leases of 10 s, keep-alive channels closed in 7 of 7 runs, against 1 of 6 before the work on 3.21.

**Cause.** Outside a backlog, a repeat got its command only when some repeat was the oldest request of its stream. Before, it got it when its lease's previous command ended.

**Fix.** It gets it at the next wakeup of its stream. No channel closed in six runs.

**Cost.** Each wakeup scans the stream's pending requests. That was not measured in a large backlog.

**Test.** `TestRepeatBehindAnUnfinishedRenewalGetsItsCommandAtOnce` in `internal/api`.
