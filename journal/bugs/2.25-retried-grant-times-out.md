# 2.25 A retried grant timed out after another user had attached a key

Status: fixed

## Found by

An independent tester (a model) of the API.

## How it showed

At feature version 4, the retry of a LeaseGrant got `request timed out` at once.

## Cause

The member renews a repeated grant as its caller, and apply denies that if the caller may not write an attached key.

## Fix

After that denial the retry gets its lease with the TTL that is left. It does not renew the lease. With less than a second left it still gets a timeout, and after the expiry `lease not found`.

## Cost

One read barrier for such a retry.

## Test

`TestRetriedGrantGetsItsLeaseAfterAnotherUserHasAttachedAKey` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes.
