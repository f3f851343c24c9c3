# 1.45 A listed member record whose read is denied or hangs stops the cluster

Status: fixed

## Found by

An independent tester (a model) of the log and of leases.

## How it showed

The GET of a stopped member's record got status 403, or no answer. After a pause of the store for 5 s, no put succeeded in 65 s, and a restarted member did not serve. Release 0.2 has it too.

## Cause

The fix of 1.12 counted every failure only for records that a listing omits. A listed one was retried without end unless its status was 500.

## Fix

Every read of a record counts any error and timeout, while `cluster.json` can be read. The rule for an unreadable record is unchanged: it is passed only if a member has seen the end of the log since it was written.

## Cost

One GET of `cluster.json` after each failed read of a record. A GET that hangs still delays each survey by four timeouts.

## Test

`listedwitness_test.go` in `internal/replica/recovery`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- In the original case, the first put took 1 s with status 403 and 17 s with a hanging GET, and a restarted member served. A run of random faults with 60% of the reads of records throttled had no violation.
