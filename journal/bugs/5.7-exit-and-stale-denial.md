# 5.7 A member exited after `auth disable`, and denied stale reads after a grant

Status: fixed

## Found by

Independent testers (models) of access control and of suspected bugs.

## How it showed

A member with an `https` listener beyond loopback exited at its first restore after `auth disable`. A lagging member denied stale reads that an acknowledged grant allowed.

## Cause

The check for a safe start ran each time that the member began to serve. A stale read confirmed an unknown token with a barrier, but not a missing permission.

## Fix

The check runs only until it has passed once; remote calls are refused one by one after that. A stale read repeats a denial after a barrier.

## Cost

A denied stale read needs a round trip to the store, and times out in an outage.

## Test

`TestExposedListenerServesAgainAfterAuthDisable` and `TestLaggingMemberAllowsStaleReadAfterGrant` in `internal/api`.
