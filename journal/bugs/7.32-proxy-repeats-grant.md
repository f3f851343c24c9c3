# 7.32 Through the proxy, one Grant made two leases

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

`clientv3` called Grant and Revoke without a deadline through the proxy, and the only member's responses were dropped for 33 s. The Grant made two leases, and the Revoke, which had applied, got `lease not found`.

## Cause

The proxy's own timeout of 30 s had the code `Unavailable`, after which `clientv3` repeats Grant, Revoke and Alarm. The repetition got a new request ID. Only the timeout after the last attempt had another code.

## Fix

For those three methods of `clientv3`, the proxy's timeout has the code `Unknown` too. The caller still gets `rpctypes.ErrTimeout`.

## Cost

Such a call ends after 30 s in an outage. `clientv3` used to repeat it.

## Test

`TestDefaultTimeoutOfRepeatableWriteIsFinal`. In the tester's case on real processes, both calls time out and one lease exists (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case now gives one lease, and a timeout for both calls (one run). The fix's own test was not run.
- In the original case both calls time out and one lease exists (one run).
