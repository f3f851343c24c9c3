# One cut-off member ended the Go client's hasleader watches

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Ten watches ended with `no leader` beside two healthy members.

## Cause

The client passed the member's error on, and `clientv3` does not resume after it.

## Fix

The stream moves if another member answers a default read within 5 s. A probe was rejected as the test: members pass it early in an outage, and the login for the resumption would then hide the outage.

## Cost

Up to three reads for each such stream, and up to 5 s before the error in a real outage.

## Test

`TestLeaderWatchEndsOnlyIfNoMemberHasStore`, `TestLeaderWatchMovesWhileStoreIsSlow`.

## Independent check

An independent tester (a model) of the fix still got `no leader` with store requests of 1.1 s, because the read had only one probe interval. Its timeout now covers the latency at which members report no leader themselves.
