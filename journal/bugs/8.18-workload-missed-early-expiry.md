# 8.18 One slow request hid early expiries from the load generator

Status: fixed

## Found by

CI, on an overloaded machine.

## How it showed

`TestExpiryScenario/expires_leases_early` found no violation.

## Cause

The generator read deletions only after all grants and puts had returned, and compared that time with each TTL.

## Fix

It receives deletions concurrently and uses their arrival times.

## Cost

None. A deletion that itself arrives after the TTL cannot show an early expiry.

## Test

`TestSlowRequestDoesNotHideEarlyExpiry` in `internal/dev/workload`.
