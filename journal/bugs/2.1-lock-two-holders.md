# 2.1 A lock had two holders when the Go client called through the proxy

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

The member of a waiting Lock paused for 3 s. The call got the lock on another member, and the next waiter got it too once the first member resumed. After a graceful stop, the call failed with `session is expired`.

## Cause

The proxy appended its list of attempts to its caller's as a second metadata value, and members read only the first. All attempts thus shared one put, and the withdrawal of the abandoned one deleted the holder's key.

## Fix

The proxy continues the caller's list in one value, and uses the caller's ID only for its first attempt. The caller never adds an attempt that would miss the proxy's IDs, because the proxy answers no probe. Members also join all values, for proxies of 0.2.
`WithRequestID` had the same mistake, and now replaces an inherited ID.

## Cost

None.

## Test

`TestLockContinuesInheritedAttemptList`, `TestWithRequestIDReplacesInheritedID`. `TestFaultsThroughProxy` now also records the Go client through the proxy.
