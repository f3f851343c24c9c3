# 3.11 One denied renewal lost the other leases of its stream

Status: fixed

## Found by

A model that reviewed the finds of independent testers.

## How it showed

Root attached a key to one of a user's leases. Other leases on that user's stream expired.

## Cause

The stream ended at the denied renewal and dropped the responses behind it. `clientv3` repeats the denied one on every new stream.

## Fix

The stream reads no more requests, answers all others that are pending, and then ends with the error.

## Cost

Not measured.

## Test

`TestDeniedRenewalEndsItsStreamAfterTheOtherResponses` in `internal/api`.
It fails if the stream ends at the denial.
